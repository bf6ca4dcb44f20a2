#!/bin/bash
# Clients are upgraded last, so eb55a06's command line should work with the new cluster, or say why it cannot.
# Its `node remove` waits for ever to change a new group of sequencers. CONTROL=1: the new command line is used.
. "$(dirname "$0")/../lib.sh"
client=$(realpath "${BY_OLD:?set BY_OLD to the binary of eb55a06}"); [ -z "${CONTROL:-}" ] || client=$BY
must by up --sequencers 3 --stores 1 --gateways 1 --workers 1
must by node add sequencer
timeout 60 "$client" node remove sequencer-4
[ $? != 124 ] || fail "node remove did not return in 60 s"
