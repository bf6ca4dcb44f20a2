#!/bin/bash
# Equal changes merge, except for a number or the project's own version, which may be a count (as in promise 2: two
# branches that read 5 and write 6 conflict).
# Two runs each add 1 to a build number that stands in an inline table of Cargo.toml.
# Should: one conflicts and runs again, and the number is 7. Does: both commit, and the number is 6. A float does the same.
# CONTROL=1 gives the number a line of its own.
. "$(dirname "$0")/../lib.sh"
. "$LIB/rules.sh"
up
line='android = { build = 5 }'; [ -z "${CONTROL:-}" ] || line='build = 5'
printf '[package]\nname = "x"\nversion = "0.1.0"\n\n[package.metadata]\n%s\n' "$line" | put Cargo.toml
suggested
bump='n=$(grep -o "build = [0-9]*" Cargo.toml | cut -d" " -f3); sed -i "s/build = $n/build = $((n + 1))/" Cargo.toml'
race "$bump" "$bump" || { echo conflict; exit 0; }
by cat Cargo.toml | grep 'build = 7' || fail "two increments committed, and the file has: $(by cat Cargo.toml | tail -1)"
