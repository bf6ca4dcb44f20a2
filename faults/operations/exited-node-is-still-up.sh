#!/bin/bash
# The manual restarts nodes one at a time: "SIGTERM, start it, and wait until it is `up`". But a node that has exited on SIGTERM is shown
# as `up`, not `stopping`, for 5 or 10 s. So the wait ends at once, and the next node is stopped while the first is still starting.
# Here that leaves no gateway for a moment, and a detached run loses its restart. Each process takes 2 s to start.
# Breaks: Z8 (`status` gives states, including `stopping`), R4, docs/operations.md ("restart or upgrade everything").
# Cause (read): only a later heartbeat carries Stopping (cluster/leaderclient/heartbeat.go), and no role waits for one before it exits.
# Needs root, `unshare`, `setpriv` and `nft`.
# Repeats: 3 of 3. CONTROL=1 waits for /healthz in place of `status`.
. "$(dirname "$0")/../lib.sh"
. "$LIB/hosts.sh"
. "$LIB/gate.sh"

found --shards 12 --sequencers 10.9.0.1:7100 --stores 10.9.0.1:7200 --gateways 10.9.0.1:7300,10.9.0.1:7310 --workers 10.9.0.1:7400,10.9.0.1:7410
must by run --detach --id job -- sh -c "$(gate); echo done >result"
worker=$(by runs --json | jq -r '.live[] | select(.id == "job") | .worker')
healthy() { curl -skf -m 2 --noproxy '*' "https://10.9.0.1:$((PORT[$1] + 1))/healthz" >/dev/null; }
for name in gateway-1 gateway-2; do
	term $name
	(sleep 2; exec "$BY" serve --config "$name.json" --data "data/$name" 2>>"$name.log") &
	if [ -z "${CONTROL:-}" ]; then must eventually 60 is $name up; else must eventually 60 healthy $name; fi
	healthy $name || echo "status says that $name is up, though no process of it serves"
done
must eventually 60 healthy gateway-1; must eventually 60 healthy gateway-2
crash "$worker"
open_gate
timeout 100 "$BY" receipt job --wait --json >receipt.json
by receipt job
[ "$(jq -r .outcome receipt.json)" = committed ] || fail "after a rolling restart by the manual, the run was not started again"
echo ok
