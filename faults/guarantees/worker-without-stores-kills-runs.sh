#!/usr/bin/env bash
# Losing stores kills no run, a fault costs only time, and `status` says why a node does not serve. One of two workers is cut off from the stores, and
# still reaches the sequencers and the gateway. It stays `up` and is given its part of all new runs. Those hang in their first read until their time limit, and end
# `killed` (`time_limit`), although the other worker is idle and all three stores are up. It needs root, `unshare`, `setpriv` and `nft`, and cuts only inside a network namespace of its own.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -n "$0"
ip link set lo up || exit 2
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 3 --gateways 1 --workers 2
must by node stop worker-2; must setpriv --regid 5002 --clear-groups "$BY" node start worker-2 # so that its packets can be told apart
land 'for i in $(seq 12); do echo 0 > f$i; done'
ports=$(by status --json | jq -r '[.nodes[] | select(.role == "store") | .address | split(":")[1]] | join(",")')
[ -n "${CONTROL:-}" ] || must nft "add table inet cut; add chain inet cut o { type filter hook output priority 0; }; add rule inet cut o meta skgid 5002 tcp dport { $ports } drop"
sleep 15 # longer than any lease
for i in $(seq 12); do timeout 90 "$BY" run --json --timeout 30s -- sh -c "cat f$i; sleep 1; echo 1 > f$i" >receipt-$i.json 2>/dev/null & done
state=$(by status --json | jq -c '.nodes[] | select(.name == "worker-2") | {state, note}')
wait; nft flush ruleset
landed=$(cat receipt-*.json | jq -s 'map(select(.outcome == "committed")) | length')
[ "$landed" = 12 ] || fail "$landed of 12 runs landed, the rest are $(cat receipt-*.json | jq -sc 'map(select(.outcome != "committed") | [.outcome, .reason, .worker]) | unique'), and worker-2 was $state"
