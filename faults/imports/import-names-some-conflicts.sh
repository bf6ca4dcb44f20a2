#!/usr/bin/env bash
# A repository's import that conflicts names every path. It names 32 of 150, and does not say that there are more.
# Breaks: docs/git.md, "After a conflict nothing is imported, and the receipt names each path".
# Cause (read): a stored receipt has only the first conflicts, and client/importretry.go, ImportPlanned, does not add the rest.
# Repeats: 2 of 2. CONTROL=1 has 20 conflicts.
. "$(dirname "$0")/../lib.sh"
count=150; [ -z "${CONTROL:-}" ] || count=20
fill() { for n in $(seq $count); do echo "$1" >"repo/file$n"; done; commit repo "$1"; }
up
must git init repo; fill base; must by import repo
land 'echo rival | tee file*'
fill mine
by import repo >import.log 2>&1 && fail "the import replaced the rival's files"
named=$(grep -o 'lost file[0-9]*' import.log | sort -u | wc -l)
[ "$named" = $count ] || fail "the import named $named of its $count conflicts"
