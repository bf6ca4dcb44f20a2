#!/bin/bash
# A run from a snapshot whose reads have gone stale ends `conflict` with its changes kept, so that its finished work can still be applied.
# If its tenant has a required check, that check loses a conflict, and the snapshot's read changes while the run waits to check again, nothing is kept:
# the agent exited 0, it is not run again, and its work is gone.
# Breaks: N3, docs/snapshots.md ("it aborts with the reason `conflict`, and its changes are kept").
# Cause (read): worker/lifecycle/check.go. checkAndSubmit retries from the check's session, where setAside (kept.go) does nothing. resumeAfterCheck then
#   repairs and calls rerun with no setAside either, and the next session's startFrom (restore.go) ends the run with staleSnapshot(keeps=false).
# Repeats: 3 of 3, and once under load. CONTROL=1 changes only the snapshot's read.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
. "$LIB/gate.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers 1 --slots 1
land 'echo 1 > input; echo 1 > config'
must by tenant set red --allow-apply --required-check "cat config >/dev/null; $(gate)"
must by branch open --tenant red --id first
must by branch exec first -- cat input
snapshot=$(by branch snapshot first) || exit 2
by branch close first >/dev/null 2>&1

must by run --tenant red --detach --id second --from "$snapshot" -- sh -c 'echo costly > result'
await 40 at_gate
if [ -n "${CONTROL:-}" ]; then must by append input x; open_gate; else
	must by run --tenant red --detach --id other -- sh -c 'echo started; sleep 40' # it gets the only slot next
	must by append config x
	open_gate
	started() { by logs other 2>&1 | grep -qx started; }
	await 40 started
	must by append input x
	must by kill other
fi

receipt=$(timeout 60 "$BY" receipt --wait --json second)
jq -c '{outcome, reason, attempts, changes_kept, detail}' <<<"$receipt"
[ "$(jq -r .reason <<<"$receipt")" = conflict ] || { echo "SETUP FAILED: it did not conflict"; exit 2; }
by diff second | grep -q costly || fail "the finished work of a run from a snapshot was not kept"
