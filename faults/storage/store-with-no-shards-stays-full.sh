#!/bin/bash
# One store of four has used the last byte of its disk, and its reserve. All its shards move to the others.
# Should happen: it deletes them, which frees most of its disk.
# Does happen: it keeps their bodies, and waits for room.
# Breaks: internal/store/doc.go: if "a shard moves away", the store "deletes it".
# Cause (read): store/replica/scrub.go, removeEmptied, deletes a segment only after a write to the database, which waits for room.
# Here another file takes the last bytes, to be quick. A store's own writes can too. CONTROL=1 gives 2 MiB back at the end.
# Needs root, to mount a tmpfs.
# Takes: 90 s
. "$(dirname "$0")/../lib.sh"
. "$LIB/hosts.sh"
trap 'stop_all; umount -l "$T"/data/store-4; clean' EXIT
mkdir -p data/store-4; must mount -t tmpfs -o size=60m,mode=700 none data/store-4
found --shards 4 --sequencers 10.9.0.1:7100 --stores 10.9.0.1:7200,10.9.0.1:7210,10.9.0.1:7220,10.9.0.1:7230 --gateways 10.9.0.1:7300 --workers 10.9.0.1:7400
land 'for i in $(seq 40); do mkdir d$i; head -c 1M /dev/urandom > d$i/file; done'
fill_until_emptied() {
	cat /dev/zero >>data/store-4/other 2>/dev/null
	timeout 20 "$BY" run -- sh -c "for i in \$(seq 40); do echo $RANDOM > d\$i/note; done" >/dev/null 2>&1
	by status --json | jq -e '[.shards[].replicas[]] | tostring | contains("store-4") | not' >/dev/null
}
eventually 120 fill_until_emptied || fail "the full store keeps its shards"
[ -z "${CONTROL:-}" ] || truncate -s -2M data/store-4/other
freed() { [ "$(du -sm data/store-4/store/bodies 2>/dev/null | cut -f1)" -lt 10 ]; }
eventually 45 freed || fail "it has no shards, but keeps $(du -sh data/store-4/store/bodies | cut -f1) of bodies"
echo ok
