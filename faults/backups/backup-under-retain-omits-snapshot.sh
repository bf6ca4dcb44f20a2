#!/bin/bash
# Under `retain`, a snapshot that is usable at a backup's version is left out if enough commits land while the files are being copied.
# `backup` exits 0 and does not name it. On a busy cluster that is every snapshot, whenever a backup lasts longer than the retained versions.
# Breaks: O1 (one consistent snapshot), O3 (`backup` names any omitted), O9 (versions in use stay).
# Cause (read): the backup pins only its own version, while sequencer/ledger/horizon.go, advanceHorizon, lets go of older kept changes and
#   their forks. worker/snapshotbackup/snapshotbackup.go, Export and export, pass over ErrCollected and end.Collected in silence.
# Repeats: 3 of 3. CONTROL=1 leaves out `retain`.
# Takes: 70 s
. "$(dirname "$0")/../lib.sh"
. "$LIB/slow-backup.sh"
up
fill
[ -n "${CONTROL:-}" ] || must by retain 20
must by run --dry-run --id maker -- sh -ec 'echo work > result; branchyard snapshot'
snapshot=$(grep '^snap-' must.log)
for _ in 1 2 3; do must by counter add commits 1; done

begin_backup
for _ in $(seq 30); do must by counter add commits 1; done
for _ in $(seq 45); do # until what was kept with the snapshot has expired here, if it does
	by logs maker 2>&1 | grep -q "older than" && break
	sleep 1
done
sleep 2
end_backup || exit 2
if grep -q "$snapshot" backup.log; then exit 0; fi # the operator was told

must by down
export BRANCHYARD_DIR=$T/cluster2
up
must by restore out/saved.tar.zst
by run --from "$snapshot" -- cat result || fail "the backup left out the snapshot, and did not say so"
