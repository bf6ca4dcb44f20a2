#!/bin/bash
# In the middle of the documented upgrade, a new worker keeps the changes of a run that lost a conflict, and the receipt says to use
# `apply --repair`. If that is placed on a worker of 0.4 it ends `aborted` (exit): "in a format that this worker cannot read".
# With CASE=snapshot, a run from a new worker's snapshot ends `cannot_start` in the same way. Both receipts are final.
# Breaks: O4, "No run fails".
# Cause (read): worker/builtin/apply.go, KeptFormat, and lifecycle/snapshot.go, saveRepair, write formats 3 and 4 before
#   upgrade.Complete, and nothing keeps such runs from old workers.
# Repeats: 3 of 3 in each case. CONTROL=1 upgrades the second worker too.
# With CASE=rebased the branch goes on to edit another of the rival's files. Its work then has two forks, which 0.4's format cannot say.
# Other cases: snapshot rebased
. "$(dirname "$0")/../lib.sh"
OLD=$(realpath "${BY_04:?set BY_04 to the binary of 0.4}")
must "$OLD" up --sequencers 1 --stores 1 --gateways 1 --workers 2
land 'echo old_name >lib; echo old_name >main'
for node in store-1 sequencer-1 worker-1; do must by node stop $node; must by node start $node; done
must by node stop worker-2 # stopping one worker at a time decides where each run goes
id=$(by branch open) || exit 2
must by branch exec "$id" -- sed -i s/old_name/new_name/ lib main
land 'echo rival >>lib'
[ "${CASE:-}" != rebased ] || land 'echo old_name >test'
by branch commit "$id" >/dev/null 2>&1; [ $? = 6 ] || exit 2
[ "${CASE:-}" != rebased ] || must by branch exec "$id" -- sed -i s/old_name/new_name/ test
first=$(by branch snapshot "$id") || exit 2
by branch close "$id" >/dev/null 2>&1
second=$(by run --dry-run --from "$first" -- branchyard snapshot 2>/dev/null) || exit 2
starter=$OLD; [ -z "${CONTROL:-}" ] || starter=$BY
must "$starter" node start worker-2
must by node stop worker-1
mend='sed -i s/old_name/new_name/ lib'
if [ "${CASE:-}" = snapshot ]; then
	by run --from "$second" -- sh -ec "branchyard refresh; $mend" || fail "the run from the snapshot failed"
else
	by apply "$id" --repair "$mend" || fail "the apply failed"
fi
