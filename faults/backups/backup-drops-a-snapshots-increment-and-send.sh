#!/bin/bash
# A snapshot has read a counter and a mailbox, added to the one and sent to the other. A rival then changes both. A run from the snapshot that
# refreshes lands the increment and the message, since those commute. After a backup, which says "saved 1 snapshot" and no more, and a restore,
# the same run commits without either. Only its refresh mentions them, as dropped.
# Breaks: O1 and N5 (a backup holds the snapshot), S7 (a refresh drops only what cannot merge, and contested receives).
# Cause (read): worker/snapshotbackup, advance, moves the snapshot as a repair would (branch.OweStaleReads), and worker/branch/rebase_values.go,
#   dropsValue, then drops every change to a stale name. backup-drops-a-snapshots-file comes from the same move.
# Repeats: 3 of 3. CONTROL=1 leaves out the backup and the restore.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
up
land 'branchyard counter add spent 1; branchyard message send todo first'
work='branchyard counter get spent; branchyard counter add spent 100; branchyard message list todo; branchyard message send todo mine'
snapshot=$(by run --dry-run -- sh -ec "$work; echo finished > report; branchyard snapshot" | grep '^snap-') || exit 2
land 'branchyard counter add spent 1; branchyard message receive todo'
if [ -z "${CONTROL:-}" ]; then
	must by backup saved.tar.zst
	must by down
	export BRANCHYARD_DIR=$T/cluster2
	up
	must by restore saved.tar.zst
fi
for _ in 1 2 3; do must by counter add other 1; done # keeps clear of refresh-hangs-after-restore

timeout 60 "$BY" run --from "$snapshot" -- branchyard refresh || fail "the run did not land"
result="$(by counter get spent) $(by message list todo)"
[ "$result" = "102 mine" ] || fail "the run landed, and the counter and the mailbox hold '$result', not '102 mine'"
