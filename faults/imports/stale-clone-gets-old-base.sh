#!/usr/bin/env bash
# One import brings 300 commits, the last of which takes back the first. A clone that was made just after that first has a pull request.
# Importing it must not bring the first commit back: it is refused, or lands only its own change. CONTROL=1: the import brings 100.
. "$(dirname "$0")/../lib.sh"
up
must git init repo; echo old >repo/setting; commit repo start; must by import repo
echo mistake >repo/setting; commit repo mistake
must git clone repo stale; echo feature >stale/feature; commit stale feature
for n in $(seq "$([ -n "${CONTROL:-}" ] && echo 100 || echo 300)"); do must git -C repo commit --allow-empty -m "$n"; done
echo old >repo/setting; commit repo "take it back"; must by import repo
if ! by import stale 2>import.log; then
	grep -q -- --base import.log || fail "it was refused, and names no remedy: $(cat import.log)"
	must git -C stale fetch; by import stale || fail "it is refused after git fetch too"
fi
[ "$(by cat setting) $(by cat feature)" = "old feature" ] || fail "the pull request brought back a commit that had been undone"
