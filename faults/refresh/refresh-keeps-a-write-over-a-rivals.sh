#!/usr/bin/env bash
# A snapshot has read `list`, which has no merge rule, and a rival then changes it. A run from the snapshot writes the file from what it had
# read, and refreshes. That must drop the write and say so, and the agent then makes it again. After a restore the refresh prints the rival's
# diff but drops nothing, as if the two had merged. The write lands, and the rival's commit is gone.
# Breaks: S7; docs/agents.md, "If the branch had also changed that file ... and no merge rule combines the two, the branch's change is dropped".
# Cause (read): as in repair-keeps-a-write-to-a-stale-file. worker/branch/refresh.go, refreshOnce, pays an untold debt without dropping what
#   was written at its path meanwhile. A snapshot that was taken after a conflict, a restarted open branch and a sixth attempt have such debts too.
# Repeats: 3 of 3. CONTROL=1 starts from the stale snapshot in the cluster that took it.
. "$(dirname "$0")/../lib.sh"
up
land 'echo first >list'
snapshot=$(by run -- sh -c 'mkdir ~/state; cp list ~/state; branchyard snapshot --keep ~/state; exit 1' 2>/dev/null)
[ -n "$snapshot" ] || exit 2
land 'echo rival >>list'
if [ -z "${CONTROL:-}" ]; then
	must by backup saved; must by down
	export BRANCHYARD_DIR=$T/cluster2
	up; must by restore saved
fi
must by run --from "$snapshot" -- sh -ec '
	{ cat ~/state/list; echo mine; } >list
	branchyard refresh >/tmp/news
	if grep -q "was dropped" /tmp/news; then echo mine >>list; fi'
by cat list | grep -q rival || fail "the refresh dropped nothing, and the rival's line is gone: $(by cat list | xargs)"
