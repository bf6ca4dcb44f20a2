#!/bin/bash
# One of two gateways is cut off from the stores. Clients should turn to the other within about a second, and the gateway
# should show as stalled. It stays `up` with /healthz at 200, and half of all new clients wait there for 15 s for a read, or 5 s for a run.
# Breaks: D3, Z6, docs/operations.md ("a gateway is lost, paused or cut off: clients and workers turn to another within a second").
# Cause (read): client/gateway.go serves probes only GetHead, and gateway/gateway.go reports no Problem: only workers run WatchReach.
# A gateway that reaches no worker likewise keeps each run for 5 s (gateway/execute.go send).
# Needs root, `unshare`, `setpriv` and `nft`.
# Repeats: 3 of 3. CONTROL=1 cuts the gateway off from the sequencers too.
. "$(dirname "$0")/../lib.sh"
. "$LIB/hosts.sh"

found --shards 12 --sequencers 10.9.0.1:7100,10.9.0.2:7110,10.9.0.3:7120 --stores 10.9.0.1:7200,10.9.0.2:7210,10.9.0.3:7220 \
	--gateways 10.9.0.4:7300,10.9.0.5:7310 --workers 10.9.0.6:7400
land 'for i in $(seq 16); do echo $i >f$i; done'
block gateway-1 store-1 store-2 store-3 ${CONTROL:+sequencer-1 sequencer-2 sequencer-3}
noticed() { ! is gateway-1 up; }
eventually 30 noticed
slow=0
for i in $(seq 16); do
	began=$SECONDS
	timeout 50 "$BY" cat f$i >/dev/null
	[ $((SECONDS - began)) -lt 8 ] || { echo "cat f$i took $((SECONDS - began)) s"; slow=$((slow + 1)); }
	[ $slow -lt 2 ] || break
done
echo "gateway-1 is $(field gateway-1 state), and its /healthz gives $(curl -sk -m 10 --noproxy '*' -o /dev/null -w '%{http_code}' https://10.9.0.4:7301/healthz)"
[ $slow -lt 2 ] || fail "reads still wait at the cut-off gateway, though the other gateway is sound"
echo ok
