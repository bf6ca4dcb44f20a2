#!/bin/bash
# The zone of the first sequencer is lost, and its route with it. (A host name that no longer resolves should do the same.)
# The cluster serves, and new workers should join to replace that zone's. Every `serve --join` exits with "no route leads to the cluster".
# Breaks: Z11, Z2, `serve --help` (--host defaults to the machine's address toward the gateways).
# Cause (read): cli/operate/join.go chooseAddresses looks only for a route to Sequencers[0], even if that one is down.
# Needs root, `unshare`, `setpriv` and `nft`.
# Repeats: 3 of 3. CONTROL=1 loses the second sequencer's zone instead.
. "$(dirname "$0")/../lib.sh"
. "$LIB/hosts.sh"

must ip addr add 10.1.0.1/32 dev lo; must ip addr add 10.2.0.1/32 dev lo
found --shards 12 --sequencers 10.1.0.1:7100@east,10.2.0.1:7110@west,10.9.0.1:7120@north --stores 10.1.0.1:7200,10.2.0.1:7210,10.9.0.1:7220 \
	--gateways 10.9.0.1:7300 --workers 10.9.0.1:7400
BRANCHYARD_JOIN_TOKEN=$(by node token) || exit 2; export BRANCHYARD_JOIN_TOKEN
lost=1; [ -z "${CONTROL:-}" ] || lost=2
crash sequencer-$lost store-$lost; must ip addr del 10.$lost.0.1/32 dev lo
must eventually 30 is sequencer-$lost down
land 'echo served >after'

launch spot --join 10.9.0.1:7301
joined() { [ "$(by status --json | jq '[.nodes[] | select(.role == "worker" and .state == "up")] | length')" = 2 ]; }
settled() { joined || [ -z "$(running "${PID[spot]}")" ]; }
eventually 60 settled
joined || fail "no worker can join: $(tail -1 spot.log)"
echo ok
