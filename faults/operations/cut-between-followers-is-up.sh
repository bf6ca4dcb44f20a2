#!/bin/bash
# The two followers of three sequencers cannot reach each other, so the loss of the leader would stop all commits. Every node stays `up`.
# Breaks: Z6, and that `up` means that a node can do its job for the others.
# Cause: only the leader's links to the followers were watched (sequencer/ledger/health.go).
# Needs root, `unshare`, `setpriv` and `nft`. CONTROL=1 cuts one of them from the leader too.
. "$(dirname "$0")/../lib.sh"
. "$LIB/hosts.sh"

found --shards 12 --sequencers 10.9.0.1:7100,10.9.0.2:7110,10.9.0.3:7120 --stores 10.9.0.1:7200 --gateways 10.9.0.1:7300 --workers 10.9.0.1:7400
first=$(leader); mapfile -t followers < <(printf 'sequencer-%s\n' 1 2 3 | grep -vx "$first")
block "${followers[0]}" "${followers[1]}"; block "${followers[1]}" "${followers[0]}"
[ -z "${CONTROL:-}" ] || block "${followers[0]}" "$first"
noticed() { timeout 10 "$BY" status --json | jq -e 'any(.nodes[]; .role == "sequencer" and .state != "up")' >/dev/null; }
eventually 40 noticed || fail "every node is up after 40 s"
by status | grep sequencer
heal
eventually 60 count_up 6 || { by status; fail "a node is not up a minute after the cut ended"; }
echo ok
