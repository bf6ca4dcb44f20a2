#!/usr/bin/env bash
# How much one run may read is a quota. It is counted afresh for each attempt, so a run with a quota of 100 reads 240 different files and commits.
. "$(dirname "$0")/../lib.sh"
up; must by tenant set small --max-reads 100
land 'for d in 1 2 3; do mkdir $d; for i in $(seq 80); do echo $d.$i > $d/$i; done; done; echo 0 > bait'
must by run --detach --tenant small --id reader -- sh -c 'cat bait $(seq -f "$BRANCHYARD_ATTEMPT/%g" 80) | sed "s/^/read /"; echo ready $BRANCHYARD_ATTEMPT; [ $BRANCHYARD_ATTEMPT = 3 ] || sleep 8; echo x > out'
for attempt in 1 2; do
	[ -z "${CONTROL:-}" ] || break
	for i in $(seq 100); do by logs reader 2>&1 | grep -q "ready $attempt" && break; sleep 0.1; done
	land "echo $attempt > bait"
done
outcome=$(by receipt reader --wait --json | jq -r .outcome)
read=$(by logs reader 2>&1 | grep '^read .*\.' | sort -u | wc -l)
[ "$read" -le 100 ] || fail "with a quota of 100 the run read $read different files, and ended $outcome"
