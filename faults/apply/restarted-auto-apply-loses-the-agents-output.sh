#!/bin/bash
# A committed run's log has what its agent printed. If an --auto-apply run loses its worker during the check, the agent's changes land, and the agent is
# not run again. But all that it printed is gone, and `logs` does not say that any output was lost.
# Breaks: C5 and O9 (a run's output is kept until `retain` passes it).
# Cause (read): worker/lifecycle/apply.go, storeExplored, saves the changes and not the output so far.
# Repeats: 3 of 3, and twice under load. CONTROL=1 leaves the worker alone.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
up
must by tenant set red --allow-apply
must by run --tenant red --detach --id mine --auto-apply --check 'echo checking; sleep 4' -- sh -c 'echo my report; echo work > result'
checking() { by logs mine 2>&1 | grep -qx checking; }
await 40 checking
[ -n "${CONTROL:-}" ] || { must by node stop worker-1 --kill; must by node start worker-1; }
must timeout 60 "$BY" receipt --wait mine
must by cat result
by logs mine 2>&1 | tee log
grep -qx 'my report' log || fail "the output of the agent whose work landed is gone"
