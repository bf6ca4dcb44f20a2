#!/bin/bash
# A store works for a twentieth of the time. First 128 agents run against it, and then 2,048.
# Should happen: the extra runs wait their turn, so a commit takes about as many attempts, and as much of the store, as before.
# Does happen: it takes about twice as many. Every run still lands.
# Cause: seats follow the workers' cores, so more attempts are open than the store can serve. Each lasts longer, and conflicts more.
# CONTROL=1 runs 128 agents twice.
# Lane: quiet
. "$(dirname "$0")/../lib.sh"
must by up --allow-inline --no-cgroups --sequencers 1 --stores 1 --gateways 1 --workers 8
store=$(by status --json | jq '.nodes[] | select(.role == "store").pid')
# attempts AGENTS prints how many a hundred commits take.
attempts() {
	timeout 200 "$BY" bench commit-path --scale 0.1 --concurrency "$1" --duration 2s >bench.log 2>&1
	grep -E '^all|commits/s|violation' bench.log >&2
	awk '$1 == "all" { print int(100 * $7) }' bench.log
}
until [ -e enough ] || ! kill -STOP "$store"; do sleep 0.095; kill -CONT "$store"; sleep 0.005; done &
agents=2048; [ -z "${CONTROL:-}" ] || agents=128
few=$(attempts 128) many=$(attempts $agents)
touch enough; wait
must test "$few" -gt 0 -a "$many" -gt 0
[ "$many" -le $((few * 5 / 4)) ] || fail "100 commits take $many attempts with $agents agents, and $few with 128"
echo ok
