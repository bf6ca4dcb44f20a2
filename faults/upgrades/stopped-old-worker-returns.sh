#!/usr/bin/env bash
# A worker of 0.3 is down while the others are upgraded, and a run takes a snapshot. That worker would land the snapshot's effects
# twice, so it must be refused when it returns, though the upgrade is not complete. This guards against a fault that no release has.
. "$(dirname "$0")/../lib.sh"
old=${BY_03:?set BY_03 to a binary of 0.3}
must "$old" up --sequencers 1 --stores 1 --gateways 1 --workers 2
must "$old" node stop worker-2
for node in store-1 sequencer-1 worker-1 gateway-1; do must "$old" node stop $node; must by node start $node; done
# soon COMMAND... is false if it has not succeeded within a minute.
soon() {
	local end=$((SECONDS + 60))
	until "$@"; do [ $SECONDS -lt $end ] || return 1; sleep 0.2; done
}
must soon by run -- branchyard snapshot
"$old" node start worker-2 >/dev/null 2>&1 & starter=$!
is_refused() { { by status; cat cluster/logs/worker-2.log; } | grep 'older version than the cluster allows'; }
soon is_refused; refused=$?
[ -z "$(running $starter)" ] || kill -KILL $starter
[ $refused = 0 ] || fail "the old worker was let in"
by run -- touch after || fail "the old worker stops the others"
