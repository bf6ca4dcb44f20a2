#!/bin/bash
# A run from a stale snapshot must refresh before it lands, and can before a backup. After a restore its `refresh` hangs, past the run's time limit
# too, until the new cluster has as many versions as the old one had at the rival's commit.
# Breaks: O3 and N3 (a restored snapshot can be refreshed and land), S6, L2 (an attempt ends at its time limit).
# Cause (traced, by a goroutine dump): worker/snapshotbackup, Bind, leaves the old cluster's version in each SavedDebt. worker/lifecycle/repair.go,
#   nameWinners, then asks the stores for that version's commit (retry.go, winnerOf), and waits for it for ever. Once there is such a version,
#   its innocent run is named as the rival.
# Repeats: 3 of 3. CONTROL=1 leaves out the backup and the restore.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
up
land 'echo 1 > input'
snapshot=$(by run --dry-run -- sh -c 'cat input > output; branchyard snapshot' | grep '^snap-') || exit 2
for _ in 1 2 3 4 5; do must by counter add other 1; done
land 'echo 2 > input'
if [ -z "${CONTROL:-}" ]; then
	must by backup saved.tar.zst
	must by down
	export BRANCHYARD_DIR=$T/cluster2
	up
	must by restore saved.tar.zst
fi

timeout -s KILL 30 "$BY" run --id finish --timeout 10s --from "$snapshot" -- sh -ec 'branchyard refresh; cat input > output'
[ "$(by cat output)" = 2 ] || fail "the run that refreshes has not landed: $(by runs | grep '^finish')"
