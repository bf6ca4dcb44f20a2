#!/bin/bash
# Two changes that each pass the format's own tool merge into something that passes it, or conflict.
# One run makes the package inherit `authors` from the workspace, and another removes that unused key. Or one sets
# `default-run`, and another renames that [[bin]]. Cargo accepts each.
# Should: a conflict. Does: both land, and Cargo cannot load the manifest at the head. Needs cargo.
# CONTROL=1 has the second run change something that the first does not refer to.
. "$(dirname "$0")/../lib.sh"
. "$LIB/rules.sh"
command -v cargo >/dev/null || exit 2
up
cat >base.toml <<'END'
[package]
name = "app"
version = "0.1.0"
edition = "2021"

[workspace]

[workspace.package]
authors = ["A"]
license = "MIT"

[[bin]]
name = "tool"
path = "tool.rs"
END
echo 'fn main() {}' | tee tool.rs | put tool.rs; put Cargo.toml <base.toml
suggested
loads() { cargo metadata --offline --format-version 1 >/dev/null; }
bad=
try() {
	for change in "$1" "$2"; do sed "$change" base.toml >Cargo.toml; must loads; done
	put Cargo.toml <base.toml
	race "sed -i '$1' Cargo.toml" "sed -i '$2' Cargo.toml" || { echo conflict; return; }
	by cat Cargo.toml >Cargo.toml; loads || bad=yes
}
try '/^edition/a authors.workspace = true' "$([ -z "${CONTROL:-}" ] && echo '/^authors/d' || echo '/^license/d')"
try '/^edition/a default-run = "tool"' "$([ -z "${CONTROL:-}" ] && echo 's/"tool"/"cli"/' || echo 's/MIT/ISC/')"
[ -z "$bad" ] || fail "two changes that Cargo accepts were merged into a manifest that it refuses"
