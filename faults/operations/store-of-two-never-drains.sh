#!/bin/bash
# A cluster has two stores, and one is replaced as the manual says: `node add store`, then `node remove` of the old one.
# The removal should end, or be refused. It is accepted and then waits for ever, and the old store stays drained with every shard.
# Breaks: Z9, docs/operations.md ("`node add store`, `node remove` the old one").
# Cause (read): sequencer/placement/next.go canDrain supposes a swap, but placement.go admit never takes a store out of a group
# that is short of three replicas. Once it has three, no store is left to take the draining one's place.
# Needs root, `unshare`, `setpriv` and `nft`.
# Repeats: 3 of 3. CONTROL=1 begins with three stores.
. "$(dirname "$0")/../lib.sh"
. "$LIB/hosts.sh"

found --shards 4 --sequencers 10.9.0.1:7100,10.9.0.2:7110,10.9.0.3:7120 --stores "10.9.0.1:7200,10.9.0.2:7210${CONTROL:+,10.9.0.3:7220}" \
	--gateways 10.9.0.4:7300 --workers 10.9.0.5:7400
land 'for i in $(seq 20); do head -c 5M /dev/urandom >f$i; done'
new=$(by node add store 10.9.0.6:7230 --json | jq -r .name)
serve "$new"
for _ in $(seq 1000); do [ -z "$(field "$new" state)" ] || break; done
timeout 60 "$BY" node remove store-1; status=$?
by status
[ $status != 124 ] || fail "node remove was accepted, and has moved nothing off store-1 in a minute"
echo ok
