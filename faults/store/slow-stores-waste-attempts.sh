#!/bin/bash
# The same 2,048 agents run against quick stores, and then against stores that work for a twentieth of the time.
# Should happen: commits slow down as the stores do, so each takes about as many attempts as before.
# Does happen: each takes many more, and throughput falls further than the stores' speed. Every run still lands.
# Cause: seats follow the workers' cores, so more attempts are open than slow stores can serve. Each lasts longer, and conflicts more.
# CONTROL=1 leaves the stores quick.
. "$(dirname "$0")/../lib.sh"
must by up --allow-inline --no-cgroups --sequencers 1 --stores 1 --gateways 1 --workers 8
store=$(by status --json | jq '.nodes[] | select(.role == "store").pid')
# attempts prints how many a hundred commits take.
attempts() {
	timeout 200 "$BY" bench commit-path --scale 0.1 --concurrency 2048 --duration 3s >bench.log 2>&1
	grep -E '^all|commits/s|violation' bench.log >&2
	awk '$1 == "all" { print int(100 * $7) }' bench.log
}
quick=$(attempts)
if [ -z "${CONTROL:-}" ]; then
	must taskset -a -p -c "$(taskset -c -p $$ | grep -o '[0-9]*$')" "$store"
	until [ -e enough ] || ! kill -STOP "$store"; do sleep 0.095; kill -CONT "$store"; sleep 0.005; done &
fi
slow=$(attempts)
touch enough; wait
must test "$quick" -gt 0 -a "$slow" -gt 0
[ "$slow" -le $((quick * 5 / 4)) ] || fail "100 commits take $slow attempts with slow stores, and $quick with quick ones"
echo ok
