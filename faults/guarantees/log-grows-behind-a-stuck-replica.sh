#!/usr/bin/env bash
# J25. One store of three is down and another's disk is stuck, so the log cannot be trimmed. Commits that travel in the log
# (context values, messages, merged edits) need no staging, and go on through the third. Runs should be refused with store_lag
# by the time two replicas are 1 GiB behind. None is, so one tenant can fill the sequencers' disks, which then stops every tenant.
# Breaks: D11 ("Two lagging 512 MiB refuse the heaviest tenants ...; at 1 GiB, everyone"), internal/store/doc.go ("While one replica is
#   down, one slow replica counts as 'all but one'").
# Cause (read): sequencer/ledger/lag.go, measureLag, leaves out a replica that is not advancing, and groundLost one that is silent.
# Repeats: 2 of 2. CONTROL=1 leaves the disk alone, and the log is trimmed. Needs root, a loop device and 1.5 GB of disk.
. "$(dirname "$0")/../lib.sh"
disk=$BRANCHYARD_DIR/data/store-2 mounted=
trap '[ -z "$mounted" ] || { fsfreeze -u "$disk"; by down; umount -l "$disk"; } >/dev/null 2>&1; clean' EXIT
must by up --sequencers 1 --stores 3 --gateways 1 --workers 1
must by node stop store-2
must truncate -s 3G disk.img; must mkfs.ext4 -q -d "$disk" disk.img; must mount -o loop,noinit_itable disk.img "$disk"; mounted=1
must by node start store-2
must by node stop store-3
sleep 6
[ -n "${CONTROL:-}" ] || must fsfreeze -f "$disk"
for _ in $(seq 170); do
	timeout 20 "$BY" run --no-queue -- python3 -c 'import branchyard
branch = branchyard.Branch()
for n in range(8): branch.context_put(f"k{n}", bytes(1000000))' >run.log 2>&1 && continue
	cat run.log
	grep -q store_lag run.log && exit 0
	exit 2
done
size() { du -sm "$BRANCHYARD_DIR/data/sequencer-1" | cut -f1; }
for _ in $(seq 100); do
	[ "$(size)" -gt 1200 ] || exit 0
	timeout 10 "$BY" run --no-queue -- true 2>&1 | grep store_lag && exit 0
	sleep 1
done
by status | grep store-
fail "the log has grown to $(size) MiB, and no run is refused"
