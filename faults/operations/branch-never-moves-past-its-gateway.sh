#!/bin/bash
# One of two gateways cannot reach worker-2, as when the link between two zones fails. On SIGTERM, worker-1 should move its open branch
# there through the other gateway. It asks only its own gateway, for ever, and the branch is lost when the machine goes 30 s later.
# Breaks: Z12, docs/operations.md ("a gateway is ... cut off: clients and workers turn to another within a second").
# Cause (read): worker/move.go offer uses leaderclient.Link.Gateway, which is always the first that answers pings,
# and takes its "no other worker is up" for the cluster's.
# Needs root, `unshare`, `setpriv` and `nft`.
# Repeats: 3 of 3. CONTROL=1 leaves out the cut.
. "$(dirname "$0")/../lib.sh"
. "$LIB/hosts.sh"

found --shards 12 --sequencers 10.9.0.1:7100 --stores 10.9.0.1:7200 --gateways 10.9.0.1:7300,10.9.0.1:7310 --workers 10.9.0.1:7400,10.9.0.1:7410
gone() { [ -z "$(running "${PID[worker-1]}")" ]; }
open_on_first() { id=$(by branch open) && { [ "$(worker_of "$id")" = worker-1 ] || { by branch close "$id"; false; }; }; }
# Which gateway is a worker's own follows from a hash, so each has its turn.
for gateway in gateway-1 gateway-2; do
	must eventually 60 open_on_first
	must by branch exec "$id" -- sh -c "echo 'hours of work' >notes-$gateway"
	[ -n "${CONTROL:-}" ] || block $gateway worker-2
	kill "${PID[worker-1]}"
	eventually 30 gone || crash worker-1
	timeout 60 "$BY" branch commit "$id" -m notes || fail "with only $gateway cut off from worker-2, the branch did not move in 30 s, and its work is lost"
	heal; serve worker-1
done
echo ok
