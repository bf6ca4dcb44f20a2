#!/bin/bash
# A worker joins from a machine whose firewall does not let the gateways in. It can never be given a run, yet it stays `up`,
# and for as long as it does `kill --tenant` never returns and prints nothing. It should end, or fail and name the worker.
# Breaks: Z6 (a node that makes no progress is shown), docs/guarantees.md (a worker's fault holds up only "its runs").
# Cause (read): gateway/queued.go askWorkers needs every worker that has a lease, and nothing tells the leader that no gateway reaches one.
# The client never gives up: client/retry.go do forgets its failures whenever the gateway answered a probe during the try.
# Needs root, `unshare`, `setpriv` and `nft`.
# Repeats: 3 of 3. CONTROL=1 leaves out the firewall.
. "$(dirname "$0")/../lib.sh"
. "$LIB/hosts.sh"

found --shards 12 --sequencers 10.9.0.1:7100 --stores 10.9.0.1:7200 --gateways 10.9.0.1:7300,10.9.0.1:7310 --workers 10.9.0.1:7400
BRANCHYARD_JOIN_TOKEN=$(by node token) || exit 2; export BRANCHYARD_JOIN_TOKEN
must by tenant set red
PORT[spot]=7500
[ -n "${CONTROL:-}" ] || { block gateway-1 spot; block gateway-2 spot; }
join spot 10.9.0.2 7500
listed() { by status --json | jq -e '.nodes[] | select(.address == "10.9.0.2:7500")' >/dev/null; }
eventually 30 listed
must by run --detach --tenant red -- sleep 600
timeout 100 "$BY" kill --tenant red; status=$?
by status | grep worker
[ $status != 124 ] || fail "kill --tenant has not returned after 100 s"
echo ok
