#!/bin/bash
# An open branch builds a file of the workspace from one in /tmp, and then edits that one. After the branch has moved, the output
# is the newer of the two. So make does nothing, and the stale output commits. CASE=snapshot goes through `snapshot --keep /tmp`.
# Breaks: W6 ("`make` builds correctly"), N10 (a moved branch loses only its processes). 0.4 does the same.
# Cause (read): internal/worker/branch/times_saved.go, loadTimes, gives the branch's writes new times, while
#   agent/snapshot/snapshot.go, Unpack, gives the scratch folders their old ones.
# Repeats: 2 of 2. CONTROL=1 goes on in the same sandbox.
# Other cases: snapshot
. "$(dirname "$0")/../lib.sh"
. "$LIB/branches.sh"
command -v make >/dev/null || exit 2
up_with_two_workers
land "printf 'out: /tmp/in\n\tcp /tmp/in out\n' >Makefile"
id=$(by branch open) || exit 2
must inside "$id" 'echo first >/tmp/in; make; until [ /tmp/in -nt out ]; do sleep 0.1; echo second >/tmp/in; done'
if [ -n "${CONTROL:-}" ]; then
	:
elif [ "${CASE:-}" = snapshot ]; then
	snapshot=$(by branch snapshot "$id" --keep /tmp) && id=$(by branch open --from "$snapshot") || exit 2
else
	must stop_worker_of "$id"
fi
must inside "$id" make
must by branch commit "$id"
[ "$(by cat out)" = second ] || fail "make kept the stale output, and it landed"
