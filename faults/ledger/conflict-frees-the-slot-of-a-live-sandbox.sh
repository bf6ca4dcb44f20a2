#!/usr/bin/env bash
# A worker has at most three times --slots sandboxes. But an open branch, or an agent that submits or refreshes, gives up its slot
# at its first conflict, and keeps its sandbox. So with --slots 1 any number come to run at once, and admission counts neither
# their places nor their memory.
# Breaks: L5, docs/limits.md ("On one worker").
# Cause (read): worker/meter/meter.go, meteredSequencer.Call, calls Ticket.Leave and Ticket.Lost for every Retry.
#   lifecycle/repair.go, submitFromAgent, and refresh.go, refreshAsAbort, retry with the sandbox alive, and never enter again.
# Repeats: 3 of 3. CONTROL=1 has no conflict, and the second branch then waits for the slot.
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers 1 --slots 1
opened=()
for n in $(seq 8); do
	timeout 15 "$BY" branch open --id b$n >/dev/null 2>&1 && timeout 15 "$BY" branch exec b$n -- sh -c "cat in$n; touch out$n /tmp/mine" >/dev/null 2>&1 || break
	opened+=("b$n")
	[ -n "${CONTROL:-}" ] || { must by append in$n x; by branch commit b$n >/dev/null 2>&1; [ $? = 6 ] || exit 2; }
done
alive=0
for id in "${opened[@]}"; do timeout 15 "$BY" branch exec "$id" -- test -e /tmp/mine && alive=$((alive + 1)); done
[ $alive -ge 1 ] || exit 2
[ $alive -le 3 ] || fail "$alive sandboxes are running on a worker with --slots 1"
