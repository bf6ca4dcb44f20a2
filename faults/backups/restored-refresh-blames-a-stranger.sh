#!/bin/bash
# After a restore, a refresh in a run from a stale snapshot may say that it does not know who changed a file. It names a run of the new cluster
# that never touched the file, only because that run has the version which the real rival had in the old cluster.
# Breaks: S6 and S8 (each stale read comes with its version and run), O3.
# Cause (read): as for refresh-hangs-after-restore. worker/snapshotbackup, Bind, leaves the old cluster's versions in the saved debts.
# Repeats: 3 of 3. CONTROL=1 leaves out the backup and the restore.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
up
land 'echo 1 > input'
snapshot=$(by run --dry-run -- sh -c 'cat input > output; branchyard snapshot' | grep '^snap-') || exit 2
for _ in 1 2 3 4 5; do must by counter add other 1; done
must by run --id rival -- sh -c 'echo 2 > input'
if [ -z "${CONTROL:-}" ]; then
	must by backup saved.tar.zst
	must by down
	export BRANCHYARD_DIR=$T/cluster2
	up
	must by restore saved.tar.zst
fi
for number in $(seq 8); do must by run --id "stranger-$number" -- touch "unrelated-$number"; done

must timeout 60 "$BY" run --from "$snapshot" -- sh -ec 'branchyard refresh; cat input > output'
! grep stranger "$T/must.log" || fail "the refresh blames a run that never touched the file"
