#!/bin/bash
# While one of two gateways is down, `node remove` of the other must be refused, as it is when there is only one. It stops that gateway, cannot then
# finish the removal, and leaves a cluster that no client can reach.
# Breaks: Z9 (`node remove` works while commits flow).
# Cause (read): cli/operate/membership.go, removeNode, and sequencer/ledger/configure.go, drain, count the gateways that are listed, not those that
#   are up. removeNode also stops the node before the leader has agreed.
# Repeats: 3 of 3. CONTROL=1 leaves the other gateway running.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 1 --gateways 2 --workers 1
land 'echo 1 > file'
[ -n "${CONTROL:-}" ] || must by node stop gateway-2 --kill
sleep 12

by node remove gateway-1
timeout 10 "$BY" cat file || fail "the cluster served before the removal, and no longer does"
