#!/usr/bin/env bash
# A run from a snapshot imports a kept module, edits it at the same size, and imports it again. It gets the old code, however old the snapshot is.
# Cause (read): worker/branch/times_saved.go, loadTimes, moves the kept file to the second in which the run begins.
# One of ten runs must make its edit in that second. CONTROL=1 writes the module before the branch's first write, so that it keeps its time.
. "$(dirname "$0")/../lib.sh"
up
before='touch f; sleep 0.1'; [ -z "${CONTROL:-}" ] || before=:
snapshot=$(by run --dry-run -- sh -ec "$before; mkdir /tmp/k; echo 'print(1)' >/tmp/k/m.py; sleep 1.1; touch g; branchyard snapshot --keep /tmp/k" 2>/dev/null) || exit 2
for _ in $(seq 10); do
	sleep "0.$(printf %09d $((999999999 - 10#$(date +%N))))" # until a second begins
	must by run --dry-run --from "$snapshot" -- sh -ec 'cd /tmp/k; python3 -ESc "import m"; echo "print(2)" >m.py; python3 -ESc "import m"'
	grep -qx 2 must.log || fail "Python ran the module as it was before the edit"
done
