#!/bin/bash
# A worker of 0.5 knows of no set-up step. So none can be set until it has been upgraded.
# Breaks: docs/checks.md#set-up.
. "$(dirname "$0")/../lib.sh"
OLD=$(realpath "${BY_05:?set BY_05 to the binary of 0.5}")
must "$OLD" up --sequencers 1 --stores 1 --gateways 1 --workers 1
upgrade() { must by node stop "$1"; must by node start "$1"; }
set_up() { by tenant set t --check-setup 'echo 1 >/cache/ready' --required-check 'test -e /cache/ready'; }
for node in sequencer-1 store-1 gateway-1; do upgrade $node; done
! set_up >said 2>&1 || fail 'the step was accepted beside a worker of 0.5'
grep -q 'older version' said || fail "the refusal was: $(cat said)"
upgrade worker-1
await 30 set_up
by run --tenant t -- touch file || fail 'the check did not find what its step had left'
