#!/bin/bash
# No request waits for minutes, neither accepted nor refused. After a minute at a worker, a run with --no-queue is refused,
# and any other moves to the durable queue. CONTROL=1: there are few enough to start within the minute.
# Other cases: moved
# Lane: quiet
# Takes: 100 s
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers 1 --slots 1
count=40; [ -z "${CONTROL:-}" ] || count=2
flags=(--no-queue); [ "${CASE:-}" != moved ] || flags=()
for i in $(seq $count); do by run "${flags[@]}" --id "run-$i" -- sleep 20 >/dev/null 2>&1 & done
sleep 90
by runs >runs.log || exit 2
queued=$(grep -c queued runs.log)
unaccepted=0
for i in $(seq $count); do by receipt "run-$i" >/dev/null 2>&1; [ $? != 1 ] || unaccepted=$((unaccepted + 1)); done
jobs -pr | xargs -r kill 2>/dev/null
if [ "${CASE:-}" = moved ]; then
	[ "$unaccepted" = 0 ] || fail "$unaccepted runs are still not accepted after 90 s"
else
	[ "$queued" = 0 ] || fail "$queued runs are still queued after 90 s"
fi
