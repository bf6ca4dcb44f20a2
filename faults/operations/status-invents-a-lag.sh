#!/usr/bin/env bash
# A new leader has had no heartbeat from a stopped store. `status` must not give the whole head as its lag. CONTROL=1: the leader stays.
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 3 --gateways 1 --workers 1
for n in $(seq 20); do land "echo $n >f$n"; done
sleep 2; must by node stop store-3
[ -n "${CONTROL:-}" ] || { must by node stop sequencer-1; must by node start sequencer-1; }
land 'echo >last'
lag=$(by status --json | jq '[.shards[].replicas[] | select(.node == "store-3") | .lag // 0 | tonumber] | max')
[ "$lag" -lt 20 ] || fail "a store that lacks one version is said to lack $lag"
