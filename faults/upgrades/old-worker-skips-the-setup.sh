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
must by node stop worker-1
! set_up >said 2>&1 || fail 'the step was accepted while a worker of 0.5 was down'
cp -a cluster/data/worker-1 before
must by node start worker-1
await 30 set_up
# It comes back as 0.5 with an old copy of its folder, which knows nothing of the upgrade.
must by node stop worker-1
mv cluster/data/worker-1 after; mv before cluster/data/worker-1
"$OLD" node start worker-1 >/dev/null 2>&1 & starter=$!
within 60 grep -qs 'older version than the cluster allows' cluster/logs/*.log || fail 'a worker of 0.5 was not refused'
[ -n "$(running $starter)" ] || fail 'a worker of 0.5 serves'
kill -KILL $starter
must by node stop --kill worker-1
rm -r cluster/data/worker-1; mv after cluster/data/worker-1
must by node start worker-1
by run --tenant t -- touch file || fail 'the check did not find what its step had left'
