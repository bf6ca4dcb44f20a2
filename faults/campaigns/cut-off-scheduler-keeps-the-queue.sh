#!/bin/bash
# A stored run gets its receipt whichever nodes fail, and one failed gateway of two stalls nothing. The gateway that schedules a tenant's queue is
# cut off from the stores (or, with FROM=worker or FROM=gateway, from those), and still reaches the sequencer. It keeps the queue for as long as
# the cut lasts: through the healthy gateway a plain run lands at once, but no run can be queued, and no campaign followed or cancelled.
# It needs root, `unshare`, `setpriv` and `nft`, and cuts only inside a network namespace of its own.
# Breaks: U1, U8, D3, D4, Z6 (a node without progress for 10 to 15 s is `stalled`).
# Cause: internal/gateway/gateway.go, Serve (read): a heartbeat says `Schedules` unless the gateway is stopping, whatever it can reach.
# queueports.go, indexForQueue, leaves out only gateways that the leader has lost.
# Repeats: 3 of 3. CONTROL=1 cuts off the other gateway instead, and uses the first.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -n "$0"
ip link set lo up || exit 2
. "$(dirname "$0")/../lib.sh"
. "$LIB/queue.sh"
must by up --sequencers 1 --stores 3 --gateways 2 --workers 1
find_scheduler
cut=$SCHEDULER healthy=$OTHER
[ -z "${CONTROL:-}" ] || cut=$OTHER healthy=$SCHEDULER
must by node stop $cut; must setpriv --regid 5002 --clear-groups "$BY" node start $cut # so that its packets can be told apart
address=$(node_field $healthy http_address)
at_healthy() { BRANCHYARD_ADDR=$address BRANCHYARD_TOKEN=$(cat "$BRANCHYARD_DIR/admin.token") timeout 40 "$BY" "$@"; }
ports=$(by status --json | jq -r --arg role "${FROM:-store}" '[.nodes[] | select(.role == $role) | .address | split(":")[1]] | join(",")')
for i in $(seq 8); do echo "{\"id\": \"step-$i\", \"command\": [\"sh\", \"-c\", \"sleep 1; echo 1 > step-$i\"]}"; done >runs.jsonl
must at_healthy campaign start steps runs.jsonl --parallel 1
rule="meta skgid 5002 tcp dport { $ports }"
[ "${FROM:-}" != gateway ] || rule="meta skgid != 5002 tcp dport $(node_field $cut address | cut -d: -f2)"
must nft "add table inet cut; add chain inet cut o { type filter hook output priority 0; }; add rule inet cut o $rule drop"
trap 'nft delete table inet cut; clean' EXIT
landed() { at_healthy ls | grep -c step-; }
all_landed() { [ "$(landed)" = 8 ]; }
within 60 all_landed
must at_healthy run -- sh -c 'echo 1 > plain'
state=$(at_healthy status --json | jq -c --arg name $cut '.nodes[] | select(.name == $name) | {state, note}')
at_healthy run --queue -- true >queued.log 2>&1; queued=$?
all_landed && [ $queued = 0 ] || fail "$(landed) of 8 runs have landed after $SECONDS s, $cut is $state, and run --queue exits $queued: $(cat queued.log)"
echo ok
