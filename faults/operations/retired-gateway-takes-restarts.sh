#!/bin/bash
# A gateway is retired as the manual says: `node remove`, then SIGTERM. Later the worker of a detached run is lost.
# The run should start again on the other worker. It is killed `worker_lost`, since its request went with the gateway.
# Breaks: R4 (a lost worker's runs restart once, even without their client), Z9 ("Removal drains first").
# Cause (read): gateway/standby.go handOverAll runs only on SIGTERM. By then the other gateways refuse the removed one's calls
# (cluster/node/trust.go refusal), and the error is dropped. cli/operate/membership.go burden does not count kept requests.
# Needs root, `unshare`, `setpriv` and `nft`.
# Repeats: 3 of 3. CONTROL=1 stops the gateway first and removes it afterwards.
. "$(dirname "$0")/../lib.sh"
. "$LIB/hosts.sh"
. "$LIB/gate.sh"

found --shards 12 --sequencers 10.9.0.1:7100,10.9.0.2:7110,10.9.0.3:7120 --stores 10.9.0.1:7200,10.9.0.2:7210,10.9.0.3:7220 \
	--gateways 10.9.0.4:7300@east,10.9.0.5:7310@west --workers 10.9.0.6:7400@west,10.9.0.7:7410@west
must env BRANCHYARD_ADDR=10.9.0.4:7301 BRANCHYARD_TOKEN="$(cat "$BRANCHYARD_DIR/admin.token")" \
	"$BY" run --detach --id job -- sh -c "$(gate); echo done >result"
worker=$(by runs --json | jq -r '.live[] | select(.id == "job") | .worker')
[ -n "$worker" ] || exit 2
[ -z "${CONTROL:-}" ] || term gateway-1
must timeout 60 "$BY" node remove gateway-1
[ -n "${CONTROL:-}" ] || term gateway-1
by runs --json | jq -e '.live[] | select(.id == "job")' >/dev/null || { echo "the run ended too soon"; exit 2; }
crash "$worker"
open_gate
timeout 100 "$BY" receipt job --wait --json >receipt.json
by receipt job
[ "$(jq -r .outcome receipt.json)" = committed ] || fail "the run lost one worker, and was not started again on the idle one"
echo ok
