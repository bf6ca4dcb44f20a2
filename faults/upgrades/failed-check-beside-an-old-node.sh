#!/bin/bash
# A node of 0.6 knows nothing of a failed check that goes back. Beside one, `branch commit --mend` must end the run as before,
# and never report a conflict with no stale path. `submit --mend` needs only its own worker.
. "$(dirname "$0")/../lib.sh"
. "$LIB/branches.sh"
OLD=$(realpath "${BY_06:?set BY_06 to the binary of 0.6}")
must "$OLD" up --sequencers 1 --stores 1 --gateways 1 --workers 1
must "$OLD" tenant set red --required-check '! grep -rq bad .'
upgrade() { must by node stop "$1"; must by node start "$1"; }
# commit_exits CODE
commit_exits() {
	id=$(by branch open --tenant red) || exit 2
	must inside "$id" 'echo bad >open'
	by branch commit --mend "$id"
	[ $? = "$1" ] && by branch close "$id" --json | jq -e .changes_kept
}
commit_exits 1 || fail 'a worker of 0.6 did not end the run'
for node in store-1 worker-1; do upgrade $node; done
commit_exits 1 || fail 'the run did not end beside a gateway of 0.6'
by run --tenant red -- sh -c 'echo bad >own; branchyard submit --mend || echo fine >own' || fail 'submit did not get the failure'
for node in sequencer-1 gateway-1; do upgrade $node; done
within 30 commit_exits 7 || fail 'an upgraded cluster did not hand the failure back'
by verify || fail 'the replicas differ'
