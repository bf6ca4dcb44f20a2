#!/bin/bash
# Once `campaign pause` has succeeded, none of the campaign's runs starts. If a busy worker stands still for five seconds around then,
# `pause` exits 0 and says "paused", but the runs that wait at that worker all start and land, one by one, however much later.
# Breaks: U5 (docs/campaigns.md, "pause: stop ... starting runs. Live runs go on").
# Cause: internal/gateway/queueports.go, Withdraw (read), gives each worker 0.5 s, drops the error, and is never repeated.
# `kill --tenant` reports the same silence as `unavailable`, so that its client tries again.
# Repeats: 3 of 3. CONTROL=1 leaves out the worker's pause.
# Takes: 70 s
. "$(dirname "$0")/../lib.sh"
. "$LIB/queue.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers 1 --slots 1
for round in 1 2 3 4; do
	rm -f paused.json
	must by run --detach --id busy-$round -- sleep 200
	for i in 1 2 3 4; do echo "{\"command\": [\"sh\", \"-c\", \"echo new > file-$i\"]}"; done >runs.jsonl
	must by campaign start upgrade-$round runs.jsonl
	at_worker() { [ "$(by runs --json | python3 -c 'import json, sys; print(sum(bool(r.get("worker")) for r in json.load(sys.stdin)["queued"]))')" = 4 ]; }
	within 10 at_worker
	pid=$(node_field worker-1 pid)
	[ -n "${CONTROL:-}" ] || { kill -STOP $pid; sleep 4; }
	by campaign pause upgrade-$round --json >paused.json & pausing=$!
	within 3 test -s paused.json
	kill -CONT $pid
	wait $pausing || { echo "the pause was reported as failed"; exit 0; }
	waiting=$(field queued <paused.json)
	[ "$waiting" -gt 0 ] || { echo "SETUP FAILED: no run was waiting"; exit 2; }
	sleep 5
	must by kill busy-$round
	some_started() { [ "$(count upgrade-$round queued)" -lt "$waiting" ]; }
	if within 6 some_started; then
		within 10 has upgrade-$round queued 0; within 10 has upgrade-$round live 0
		fail "pause succeeded with $waiting runs queued, nobody resumed, and now $(by campaign status upgrade-$round)"
	fi
	must by campaign cancel upgrade-$round
done
echo ok
