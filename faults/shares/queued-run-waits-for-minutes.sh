#!/bin/bash
# A tenant whose runs queue for over a minute is refused. That holds only for its later runs: those that are already
# queued stay so, neither accepted nor refused. CONTROL=1: there are few enough to start within the minute.
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers 1 --slots 1
count=40; [ -z "${CONTROL:-}" ] || count=2
for i in $(seq $count); do by run --id "run-$i" -- sleep 20 >/dev/null 2>&1 & done
sleep 90
by runs >runs.log || exit 2
queued=$(grep -c queued runs.log)
jobs -p | xargs -r kill 2>/dev/null
[ "$queued" = 0 ] || fail "$queued runs are still queued after 90 s"
