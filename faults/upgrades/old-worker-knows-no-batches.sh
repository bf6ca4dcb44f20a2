#!/bin/bash
# A worker of 0.6 knows of no batches. So none can be set until it has been upgraded.
# Breaks: docs/checks.md#batches.
. "$(dirname "$0")/../lib.sh"
OLD=$(realpath "${BY_06:?set BY_06 to the binary of 0.6}")
must "$OLD" up --sequencers 1 --stores 1 --gateways 1 --workers 1
upgrade() { must by node stop "$1"; must by node start "$1"; }
batch() { by tenant set t --check-batch 4 --required-check 'test -e file'; }
for node in sequencer-1 store-1 gateway-1; do upgrade $node; done
! batch >said 2>&1 || fail 'batches were accepted beside a worker of 0.6'
grep -q 'older version' said || fail "the refusal was: $(cat said)"
must by node stop worker-1
! batch >said 2>&1 || fail 'batches were accepted while a worker of 0.6 was down'
cp -a cluster/data/worker-1 before
must by node start worker-1
await 30 batch
# It comes back as 0.6 with an old copy of its folder, which knows nothing of the upgrade.
must by node stop worker-1
mv cluster/data/worker-1 after; mv before cluster/data/worker-1
"$OLD" node start worker-1 >/dev/null 2>&1 & starter=$!
within 60 grep -qs 'older version than the cluster allows' cluster/logs/*.log || fail 'a worker of 0.6 was not refused'
[ -n "$(running $starter)" ] || fail 'a worker of 0.6 serves'
kill -KILL $starter
must by node stop --kill worker-1
rm -r cluster/data/worker-1; mv after cluster/data/worker-1
must by node start worker-1
by run --tenant t -- touch file || fail 'a checked run did not land'
