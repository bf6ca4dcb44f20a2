#!/bin/bash
# In the middle of the documented upgrade, an agent on a new worker runs `git diff HEAD~1` and commits. From then on `verify` fails at
# every gateway of 0.4 ("has a search that makes no sense"), though the cluster is sound, and the manual says to alert on that.
# If the agent takes a snapshot instead, every backup fails (CASE=backup), and a run from the snapshot that a worker of 0.4 gets is
# killed as `worker_lost` (CASE=run).
# Breaks: O11, O1, and O4 ("No run fails"). CHANGELOG.md warns of none of them.
# Cause (read): worker/history/gitrepo records searches with the new field `versions` (agent/search.go) before upgrade.Complete. They are
#   stored in commits, and in snapshots of the old format 2, and 0.4's parser refuses a field that it does not know.
# Repeats: 3 of 3 in each case. CONTROL=1 leaves out the `git diff`.
# Other cases: backup run
. "$(dirname "$0")/../lib.sh"
OLD=$(realpath "${BY_04:?set BY_04 to the binary of 0.4}")
must "$OLD" up --sequencers 1 --stores 1 --gateways 1 --workers 2
land 'echo 1 >file'
land 'echo 2 >file'
for node in store-1 sequencer-1 worker-1; do must by node stop $node; must by node start $node; done
must by node stop worker-2 # stopping one worker at a time decides where each run goes
work='git diff HEAD~1 >report'; [ -z "${CONTROL:-}" ] || work='cat file >report'
if [ -z "${CASE:-}" ]; then
	land "$work"
	by verify || fail "verify fails on a sound cluster"
	exit 0
fi
snapshot=$(by run --dry-run -- sh -ec "$work; branchyard snapshot" 2>/dev/null) || exit 2
if [ "$CASE" = backup ]; then
	"$OLD" backup saved.tar.zst || by backup saved.tar.zst || fail "neither program can take a backup"
else
	must "$OLD" node start worker-2
	must by node stop worker-1
	by run --from "$snapshot" -- true || fail "the run from the snapshot failed"
fi
