#!/bin/bash
# Every copy of one file is damaged, and then a store is added.
# Should happen: it copies the rest of that file's shard, so that the other files have another replica.
# Does happen: it never finishes that shard.
# Cause: store/rebuild.go, copyPage, and store/follow.go, apply, go no further than a piece that no peer gives.
# CONTROL=1 damages nothing.
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers 1 --shards 2
land 'seq -f "doomed %g" 20000 > lost; seq 20000 > sound'
must by down
[ -n "${CONTROL:-}" ] || must sed -i 's/^doomed 777$/DOOMED 777/' "$BRANCHYARD_DIR"/data/store-1/store/bodies/*.segment
timeout 20 "$BY" up >/dev/null 2>&1 &
for _ in $(seq 150); do by cat sound >/dev/null 2>&1 && break; sleep 0.2; done
must by cat sound
timeout 20 "$BY" node add store >/dev/null 2>&1 &
copied() { by status --json | jq -e '[.shards[].replicas[] | select(.state == "serving")] | length == 4' >/dev/null; }
end=$((SECONDS + 20))
until copied; do
	[ $SECONDS -lt $end ] || fail "a shard is still not copied: $(by status | grep store-2)"
	sleep 0.2
done
echo ok
