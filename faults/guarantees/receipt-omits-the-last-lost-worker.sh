#!/usr/bin/env bash
# A run that loses two workers is killed, and its receipt should say lost_workers 2. It says 1.
# Breaks: proto/branchyard/v1/run.proto, Receipt.lost_workers ("How many workers the run lost").
# Cause (read): sequencer/ledger/restart.go counts a loss only in applyOrphaned. loseWorker goes straight to killLost if the run
#   may not start again, so an open branch or a run with --max-attempts 1 should likewise say 0.
# Repeats: 3 of 3. CONTROL=1 loses one worker, and then kills the run on request.
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers 2
# shellcheck disable=SC2016 # the agent expands it
must by run --detach --id job -- sh -c 'echo "attempt $BRANCHYARD_ATTEMPT"; sleep 100'
await() {
	for _ in $(seq 200); do timeout 5 "$BY" logs job 2>/dev/null | grep -q "attempt $1" && return; sleep 0.2; done
	exit 2
}
losses=2
[ -z "${CONTROL:-}" ] || losses=1
for n in $(seq $losses); do
	await "$n"
	worker=$(by runs --json | jq -r '.. | objects | select(.id? == "job") | .worker')
	must kill -9 "$(by status --json | jq -r --arg name "$worker" '.nodes[] | select(.name == $name) | .pid')"
	sleep 0.5
	must by node start "$worker"
done
[ -z "${CONTROL:-}" ] || { await 2; by kill job >/dev/null 2>&1; }
said=$(timeout 60 "$BY" receipt --wait --json job | jq -r .lost_workers)
[ -n "$said" ] || exit 2
[ "$said" = $losses ] || fail "the run lost $losses workers, and its receipt says $said"
