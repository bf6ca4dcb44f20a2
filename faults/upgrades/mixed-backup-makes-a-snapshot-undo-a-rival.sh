#!/bin/bash
# A backup is taken in the middle of the documented upgrade: the workers are new, and the gateway is still 0.4's. One snapshot shows an
# edit of lib.py that lost to a rival. After the restore, a run from it refreshes, is told that its edit was dropped and that lib.py has
# the rival's line, and commits. The stale file lands instead, and the rival's acknowledged line is gone, with no conflict.
# Breaks: promise 2, O1, O3; docs/snapshots.md.
# Cause (read): worker/lifecycle/snapshot.go, saveRepair, writes format 4 ("release 0.4 would misread it") before upgrade.Complete.
#   0.4's gateway converts snapshots for a backup without looking at the format (snapshotbackup.go, export), so it drops
#   dropped_writes and keeps the shown file as an ordinary write. Neither cli/backup/backup.go, describe, nor Bind refuses that.
# Repeats: 3 of 3 in each case. CASE=old-program takes the backup with 0.4's program. CONTROL=1 upgrades the gateway first.
# Other cases: old-program
. "$(dirname "$0")/../lib.sh"
OLD=$(realpath "${BY_04:?set BY_04 to the binary of 0.4}")
upgrade() { local node; for node; do must by node stop "$node"; must by node start "$node"; done; }
must "$OLD" up --sequencers 1 --stores 1 --gateways 1 --workers 1
land 'echo "def old_name(): pass" >lib.py'
upgrade store-1 sequencer-1 worker-1

id=$(by branch open) || exit 2
must by branch exec "$id" -- sed -i s/old_name/new_name/ lib.py
land 'echo "def rival(): pass" >>lib.py'
by branch commit "$id" >/dev/null 2>&1; [ $? = 6 ] || exit 2
first=$(by branch snapshot "$id") || exit 2
by branch close "$id" >/dev/null 2>&1
second=$(by run --dry-run --from "$first" -- branchyard snapshot 2>/dev/null)
[ -n "$second" ] || exit 2

taker=$BY
if [ -n "${CONTROL:-}" ]; then upgrade gateway-1; elif [ "${CASE:-}" = old-program ]; then taker=$OLD; fi
"$taker" backup saved.tar.zst || { echo "the backup was refused, which is fine"; exit 0; }
must by down
export BRANCHYARD_DIR=$T/cluster2
up
must by restore saved.tar.zst
by run --from "$second" -- sh -ec 'branchyard refresh; sed -i s/old_name/new_name/ lib.py'
by cat lib.py | grep -q rival || fail "the rival's line is gone: lib.py is '$(by cat lib.py)'"
echo ok
