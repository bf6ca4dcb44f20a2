#!/bin/bash
# A gateway that was paused goes on serving afterwards. If it scheduled a queue, and meanwhile a campaign was cancelled, removed and started
# again under its name with fewer lines, it panics as it wakes ("index out of range") and stays down.
# Breaks: U1, D3 (internal/gateway/queue/doc.go, "Two schedulers for one tenant are safe as well").
# Cause: internal/gateway/queue/scheduler.go, readSpecs, and schedule/plan.go:143, Spec (traced). A batch's key has the campaign's name but not
# its time of creation, and is read at the head before the scheduler checks that it is current, so the old campaign's offset is used in the new
# one's batch. Single runs' campaigns (#1) are deleted and made again under one name without anyone asking, and Campaign.Append indexes alike.
# Repeats: 3 of 3. CONTROL=1 leaves out the reuse of the names.
. "$(dirname "$0")/../lib.sh"
. "$LIB/queue.sh"
must by up --sequencers 1 --stores 1 --gateways 2 --workers 1
find_scheduler
pid=$(node_field $SCHEDULER pid) healthy=$(node_field $OTHER http_address)
trap 'kill -CONT $pid 2>/dev/null; clean' EXIT
at_healthy() { BRANCHYARD_ADDR=$healthy BRANCHYARD_TOKEN=$(cat "$BRANCHYARD_DIR/admin.token") "$BY" "$@"; }
# lines ID N prints a long run, and N runs with prompts of 10 KB that wait for it.
lines() {
	python3 - "$@" <<'END'
import json, sys
print(json.dumps({"id": sys.argv[1], "command": ["sleep", "200"]}))
for i in range(int(sys.argv[2])):
    print(json.dumps({"command": ["true", str(i), "x" * 10000], "after": [sys.argv[1]]}))
END
}
for n in $(seq 8); do lines first-$n 50 >runs.jsonl; must by campaign start tasks-$n runs.jsonl; done
within 10 has tasks-8 live 1
kill -STOP $pid
for n in $(seq 8); do
	must at_healthy campaign cancel tasks-$n # the first waits until the other gateway has taken over
	must at_healthy campaign remove tasks-$n
	lines second-$n 30 >runs.jsonl
	must at_healthy campaign start tasks-$n${CONTROL:+-new} runs.jsonl
done
kill -CONT $pid
crashed() { grep -q '^panic' "$BRANCHYARD_DIR/logs/$SCHEDULER.log"; }
! within 8 crashed || fail "$SCHEDULER has crashed: $(grep '^panic' "$BRANCHYARD_DIR/logs/$SCHEDULER.log" | head -1)"
echo ok
