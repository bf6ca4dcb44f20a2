#!/usr/bin/env bash
# An --auto-apply run loses two conflicts while its check runs. It should apply its changes again, repair, and land. Under retain,
# the version that its agent saw is collected while the run is live. It then ends `aborted` with the reason `exit`, though the
# agent exited 0, and says that its changes are kept, which `diff` cannot read. The work is gone.
# Breaks: O9 (versions in use stay), S12, S13.
# Cause (read): worker/lifecycle/apply.go, keepForApply, pins nothing, and sequencer/ledger/runs.go, applyBegan, moves the run's
#   fork to the head at its next attempt. Noting the right fork in the receipt, which would mend
#   apply/auto-apply-under-retain-loses-work, comes too late for this.
# Repeats: 3 of 3. CONTROL=1 leaves out retain.
# Lane: quiet
. "$(dirname "$0")/../lib.sh"
. "$LIB/gate.sh"
up
must by tenant set default --allow-apply
must by context put plan open
land 'mkdir api; echo 0 > api/schema'
[ -n "${CONTROL:-}" ] || must by retain 2
# shellcheck disable=SC2016 # the check expands it
must by run --detach --id job --auto-apply --depends 'api/**' --repair 'branchyard refresh' \
	--check 'echo "check $BRANCHYARD_ATTEMPT"; sleep 6; [ $BRANCHYARD_ATTEMPT -gt 2 ] || '"$(gate '$BRANCHYARD_ATTEMPT')" -- sh -c 'echo work > new; branchyard context put plan closed'
await() {
	for _ in $(seq 300); do by logs job 2>/dev/null | grep -q "check $1" && return; sleep 0.1; done
	exit 2
}
await 1
for _ in 1 2 3 4; do must by counter add ticks 1; done
must by context put plan open
open_gate 1
await 2; sleep 3
land 'echo 1 > api/schema'
open_gate 2
receipt=$(timeout 90 "$BY" receipt --wait --json job)
if [ "$(jq -r .outcome <<<"$receipt")" = committed ]; then
	[ "$(jq -r .attempts <<<"$receipt")" -ge 3 ] || exit 2
	exit 0
fi
by diff job
fail "the run did not land: $(jq -c '{outcome, reason, changes_kept, detail}' <<<"$receipt")"
