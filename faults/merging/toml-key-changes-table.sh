#!/bin/bash
# In Cargo.toml and pyproject.toml, adding or removing an [[array]] table conflicts with anything.
# One run removes the first [[bin]] and adds another at the end (or sorts the [[tool.mypy.overrides]]).
# Another sets a key in one of those tables.
# Should: a conflict, or the key stays in the table that it was written in. Does: both land, and the key is in ANOTHER table.
# CONTROL=1 only removes a table, which conflicts.
. "$(dirname "$0")/../lib.sh"
. "$LIB/rules.sh"
up
cargo() { printf '[package]\nname = "x"\nversion = "0.1.0"\n'; for name; do printf '\n[[bin]]\nname = "%s"\npath = "src/%s.rs"\n' $name $name; done; }
mypy() { printf '[project]\nname = "x"\nversion = "0.1.0"\n'; for name; do printf '\n[[tool.mypy.overrides]]\nmodule = "%s"\nstrict = true\n' $name; done; }
cargo legacy server | put Cargo.toml
mypy vendored core | put pyproject.toml
if [ -z "${CONTROL:-}" ]; then cargo server tool | put next.cargo; mypy core vendored | put next.mypy
else cargo server | put next.cargo; mypy vendored | put next.mypy; fi
suggested
# owner FILE KEY prints the name or module of the table that holds a key.
owner() { by cat $1 | awk -v key="$2" '/^(name|module) =/ { table = $3 } $1 == key { print table }'; }
bad=
if race "sed -i '/src.server.rs/a test = false' Cargo.toml" "cat next.cargo > Cargo.toml"; then
	by cat Cargo.toml; [ "$(owner Cargo.toml test)" = '"server"' ] || bad="$bad; test = false was written for \"server\" and landed on $(owner Cargo.toml test)"
fi
if race "sed -i '/\"vendored\"/a ignore_errors = true' pyproject.toml" "cat next.mypy > pyproject.toml"; then
	by cat pyproject.toml; [ "$(owner pyproject.toml ignore_errors)" = '"vendored"' ] || bad="$bad; ignore_errors was written for \"vendored\" and landed on $(owner pyproject.toml ignore_errors)"
fi
[ -z "$bad" ] || fail "${bad#; }"
