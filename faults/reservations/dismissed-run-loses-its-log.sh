#!/usr/bin/env bash
# A run that is killed for fairness keeps its log and its figures. Red reserves a directory, is paused, and parks blue's commit.
# Cause: the leader wrote that receipt without the run's worker. CONTROL=1 kills the run on request.
. "$(dirname "$0")/../lib.sh"
up; must by tenant set red; must by tenant set blue
land 'mkdir d; for i in $(seq 100); do echo 0 >d/$i; done'
# The leader waits only a second for the worker, which no busy machine can promise.
for id in holder-1 holder-2 holder-3; do
	must by tenant resume red
	must by run --detach --tenant red --id $id --reserve d -- sh -c 'cat d/* >/dev/null; echo working; sleep 600'
	started() { by logs $id | grep -q working; }
	await 60 started
	if [ -n "${CONTROL:-}" ]; then reason='kill'; must by kill $id; else reason=fairness; must by tenant pause red; fi
	must by run --tenant blue -- sh -c 'echo 1 >>d/1'
	by receipt --wait --json $id >receipt.json 2>/dev/null
	[ "$(jq -r .reason receipt.json)" = $reason ] || fail "the holder ended: $(cat receipt.json)"
	started 2>/dev/null && jq -e '(.cpu_us | tonumber) > 0' receipt.json >/dev/null && exit 0
done
fail "it has no log or no CPU time: $(by logs $id 2>&1) $(jq -c . receipt.json)"
