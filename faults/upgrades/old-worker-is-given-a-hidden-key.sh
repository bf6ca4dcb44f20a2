#!/bin/bash
# A node of 0.6 knows of no hidden key. So none can be set until every node has been upgraded, and no run is given one.
# Breaks: docs/coding-agents.md#hidden-keys.
. "$(dirname "$0")/../lib.sh"
OLD=$(realpath "${BY_06:?set BY_06 to the binary of 0.6}")
must "$OLD" up --sequencers 1 --stores 1 --gateways 1 --workers 1
hide() { by tenant set default --secret KEY=the-hidden-value --for-host model.invalid; } # nothing connects to it
for node in sequencer-1 store-1 gateway-1 worker-1; do
	! hide >said 2>&1 || fail "the key was accepted while $node had 0.6"
	grep -q 'hidden.keys' said || fail "the refusal was: $(cat said)"
	must by tenant set default --secret "PLAIN=beside-$node"
	must by node stop $node; must by node start $node
done
await 30 hide
must by run -- sh -c 'env >variables'
by cat variables >variables
grep -q '^KEY=branchyard-hidden-key-' variables || fail 'the run had no placeholder'
! "$OLD" tenant list --json | cat - variables | grep -q the-hidden-value || fail 'the key was shown'
