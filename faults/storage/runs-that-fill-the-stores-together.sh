#!/bin/bash
# Two runs stage at once. The store has room for either's files, but not for both.
# Should happen: one is aborted, and the other waits for that room and lands.
# The fault: both were aborted in the same second, with `limit` and "they do not fit", and their changes were lost.
# Breaks: internal/store/doc.go: "Other commits wait for room".
# Cause: the store blamed every request whose earlier bytes passed the disk's margin, and nothing picked one of them.
# It passes if one run gets far ahead of the other. CONTROL=1 runs only one. Needs root, to mount a tmpfs.
# Takes: 60 s
. "$(dirname "$0")/../lib.sh"
. "$LIB/hosts.sh"
trap 'stop_all; umount -l "$T"/data/store-1; clean' EXIT
mkdir -p data/store-1; must mount -t tmpfs -o size=100m,mode=700 none data/store-1
found --shards 12 --sequencers 10.9.0.1:7100 --stores 10.9.0.1:7200 --gateways 10.9.0.1:7300 --workers 10.9.0.1:7400
runs=(a b); [ -z "${CONTROL:-}" ] || runs=(a)
together=$(($(date +%s) + 6))
for id in "${runs[@]}"; do
	must by run --id "$id" --detach -- sh -c "for i in \$(seq 70); do head -c 1M /dev/urandom > $id\$i; done
		until [ \$(date +%s) -ge $together ]; do sleep 0.01; done"
done
for id in "${runs[@]}"; do timeout 150 "$BY" receipt "$id" --wait --json; done >receipts
jq -c '{id, outcome, detail}' receipts
jq -se 'any(.outcome == "committed")' receipts >/dev/null || fail "neither run has landed, though either fits"
echo ok
