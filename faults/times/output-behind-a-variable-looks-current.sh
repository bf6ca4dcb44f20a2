#!/usr/bin/env bash
# An agent edits a source, and a rival builds its output by hand from the old one. After a refresh, make must build it again.
# Cause of the fault: neither file is marked, and the rule names the output only through a variable. CONTROL=1 names it plainly.
. "$(dirname "$0")/../lib.sh"
command -v make >/dev/null || exit 2
up
mkdir files
# shellcheck disable=SC2016 # it is for make
target='$(OUT)'
[ -z "${CONTROL:-}" ] || target=out
printf 'OUT = out\n%s: header src\n\tcat header src >out\n' "$target" >files/Makefile
for name in header src out; do echo 1 >"files/$name"; done
must by import files
branch=$(by branch open) || exit 2
must by branch exec "$branch" -- sh -ec 'cat out; echo mine >src'
land 'echo 2 >header; cat header src >out'
must by branch exec "$branch" -- sh -ec 'branchyard refresh; make'
must by branch commit "$branch"
by cat out | grep -q mine || fail "make exited 0, and out is stale"
