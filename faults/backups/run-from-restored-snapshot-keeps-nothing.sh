#!/bin/bash
# A run from a stale snapshot that does not refresh ends `conflict` with its changes kept, and a dry run from one succeeds. After a restore, even the
# dry run ends `conflict`, and all the work that it did is thrown away: there is nothing to diff or to apply.
# Breaks: N3 ("or ends `conflict` with changes kept"), S11, O3.
# Cause (read): a restored snapshot is at the head with its stale reads owed (worker/snapshotbackup), so the run fails as a repair that "did not read
#   it again", which keeps nothing, and is not run again. snapshots/run-from-snapshot-keeps-nothing probably ends the same way, but needs a live rival.
# Repeats: 3 of 3. CONTROL=1 leaves out the backup and the restore.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
up
land 'echo 1 > input'
snapshot=$(by run --dry-run -- sh -c 'cat input > notes; branchyard snapshot' | grep '^snap-') || exit 2
land 'echo 2 > input'
if [ -z "${CONTROL:-}" ]; then
	must by backup saved.tar.zst
	must by down
	export BRANCHYARD_DIR=$T/cluster2
	up
	must by restore saved.tar.zst
fi
for _ in 1 2 3; do must by counter add other 1; done # keeps clear of refresh-hangs-after-restore

timeout 60 "$BY" run --id finish --dry-run --from "$snapshot" -- sh -c 'echo costly > result'
by diff finish | grep -q costly || fail "the run's work was not kept"
