#!/bin/bash
# Once the upgrade is complete, no node of 0.3 can join. A sequencer that is restarted with the old program, as from a unit that was not
# updated, is shown as refused, but it votes, and leads after the next hand-over. `status` then calls it `up`. It has passed over
# every record that it does not know, so an image that was added is gone, and its tenant's runs all abort.
# Breaks: O5 ("Afterwards no 0.3 node can join"), O9 (images stay).
# Cause (read): sequencer/ledger/upgrade.go, undoesUpgrade, refuses only the heartbeat. Neither sequencer/consensus nor the format of the
#   log keeps the old program out of the group. It drops Trust and JoinKeys in the same way.
# Repeats: 3 of 3. CONTROL=1 restarts the sequencer with the new program.
. "$(dirname "$0")/../lib.sh"
. "$LIB/image.sh"
old=${BY_03:?set BY_03 to a binary of release 0.3}
must "$old" up --stores 1 --gateways 1 --workers 1
for node in store-1 sequencer-1 sequencer-2 sequencer-3 worker-1 gateway-1; do
	must by node stop $node
	must by node start $node
done
make_image tools.tar first
must by image add tools tools.tar
must by tenant set red --image tools

[ -z "${CONTROL:-}" ] || old=$BY
must by node stop sequencer-1
timeout 8 "$old" node start sequencer-1
for _ in $(seq 12); do # restart each leader in turn
	leader=$(timeout 10 "$BY" status | awk '/, leader/ { print $1 }')
	[ -n "$leader" ] && [ "$leader" != sequencer-1 ] || break
	must by node stop "$leader"
	timeout 15 "$BY" node start "$leader" || exit 0 # it waits for sequencer-1, which is rightly kept out
	sleep 1
done
[ "$leader" = sequencer-1 ] || exit 0

must by tenant set red --weight 2
by status | grep ^sequencer-1
by image list
timeout 60 "$BY" run --tenant red -- /bin/sh -c true || fail "a sequencer of 0.3 leads, and the image is gone"
[ -n "${CONTROL:-}" ] || fail "a sequencer of 0.3 leads"
