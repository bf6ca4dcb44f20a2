#!/usr/bin/env bash
# A store's sync fails, and Linux keeps the pages readable. After a restart the store must not take them for stored:
# once the kernel's cache is gone, as after a power loss, its replica must be whole. Needs root, for a loop device. CONTROL=1: no sync fails.
. "$(dirname "$0")/../lib.sh"
d=$BRANCHYARD_DIR/data/store-3
trap 'by down >/dev/null 2>&1; umount -l "$d" "$T/thin" 2>/dev/null; clean' EXIT
must by up --sequencers 1 --stores 3 --gateways 1 --workers 1
must by node stop store-3
# The disk is thinly provisioned. Its own structures are allocated, so only new data fails when the room behind it runs out.
mkdir thin; must mount -t tmpfs -o size=400m thin thin; truncate -s 4G thin/disk
must mkfs.ext4 -q -N 1024 -O ^has_journal -E lazy_itable_init=0,nodiscard thin/disk
mv "$d" moved; mkdir "$d"; must mount -o loop,errors=continue thin/disk "$d"; cp -a moved/. "$d"; chmod 700 "$d"
must by node start store-3
land 'head -c 100000 /dev/urandom >first'; must by verify; sync -f "$d"
[ -n "${CONTROL:-}" ] || cat /dev/zero >thin/filler 2>/dev/null
land 'head -c 900000 /dev/urandom >file'
failed() { grep -q 'write .*segment' "$BRANCHYARD_DIR/logs/store-3.log"; }
for _ in $(seq 100); do [ -n "${CONTROL:-}" ] || failed && break; sleep 0.1; done
[ -n "${CONTROL:-}" ] || failed || { echo "SETUP FAILED: no sync failed"; exit 2; }
kill -KILL "$(by status --json | jq -r '.nodes[] | select(.name == "store-3") | .pid')"
rm -f thin/filler; sleep 1
by node start store-3 >/dev/null 2>&1 || must by node start store-3
must by verify
must by node stop store-3
must umount "$d"; must mount -o loop,errors=continue thin/disk "$d"
must by node start store-3
by verify || fail "a piece that the store had taken for stored was never on its disk"
! grep damaged "$BRANCHYARD_DIR/logs/store-3.log" || fail "a piece that the store had taken for stored was never on its disk"
