#!/usr/bin/env bash
# A store's disk has bytes to spare and no inodes, so it waits for room. `status` must say so. Needs root. CONTROL=1: it has inodes.
. "$(dirname "$0")/../lib.sh"
d=$BRANCHYARD_DIR/data/store-1
trap 'rm -rf "$d/filler"; by down >/dev/null 2>&1; umount -l "$d" 2>/dev/null; clean' EXIT
up; must by node stop store-1
mv "$d" moved; mkdir "$d"; must mount -t tmpfs -o size=1g,nr_inodes=500,mode=700 store "$d"; cp -a moved/. "$d"
must by node start store-1
mkdir "$d/filler"
for n in $(seq 30); do
	[ -n "${CONTROL:-}" ] || seq -f "$d/filler/$n-%g" 500 | xargs touch 2>/dev/null
	timeout 1 "$BY" counter add n 1
	grep -q 'waiting for room' "$BRANCHYARD_DIR/logs/store-1.log" && break
	[ -z "${CONTROL:-}" ] || exit 0
	sleep 1
done
must grep 'waiting for room' "$BRANCHYARD_DIR/logs/store-1.log"
low() { by status --json | jq -e '.nodes[] | select(.name == "store-1") | .disk_low' >/dev/null; }
for _ in $(seq 50); do low && break; sleep 0.2; done
low || fail "$(by status | grep store-1)"
rm -r "$d/filler"
for _ in $(seq 50); do low || break; sleep 0.2; done
by counter add n 1 || fail "it does not serve once it has room"
