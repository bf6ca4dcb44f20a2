#!/bin/bash
# `rotate certificates` waits for a worker's long run, is interrupted, and is run again. It must end when it is told to, and leave the
# worker to finish. It ignored the signal, and the second rotation killed the worker.
# Breaks: docs/operations.md, "All of these work while commits flow".
# CONTROL=1 lets the run end first.
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers 2
must by run --detach --id long -- sh -ec 'until [ -e go ]; do sleep 0.2; branchyard refresh || true; done; echo work >work'
must timeout 30 sh -c 'until "$BY" runs --live --json | jq -er ".live[0].worker | select(length > 0)" >worker; do sleep 0.1; done'
worker=$(cat worker)
before=$(pid_of "$worker")
if [ -z "${CONTROL:-}" ]; then
	for _ in 1 2; do
		gateway=$(pid_of gateway-1)
		timeout --foreground -k 15 120 "$BY" rotate certificates & rotation=$!
		must timeout 60 sh -c "while kill -0 $gateway; do sleep 0.1; done"
		must timeout 60 sh -c "until '$BY' status | grep '^$worker .*stopping' || ! kill -0 $rotation; do sleep 0.1; done"
		sleep 1 # for the second to reach the worker
		kill $rotation
		wait $rotation
		[ $? != 137 ] || echo "the rotation ignores SIGTERM" >>faults
	done
	kill -0 "$before" || echo "$worker was killed" >>faults
	[ ! -e faults ] || fail "$(cat faults)"
fi
for other in worker-1 worker-2; do [ $other = "$worker" ] || must by node start $other; done
land 'touch go'
timeout 60 "$BY" receipt --wait long || fail "the run did not land"
[ "$(by cat work)" = work ] || fail "the run lost its work"
must timeout 60 sh -c "[ -n '${CONTROL:-}' ] || while kill -0 $before; do sleep 0.1; done"
must by node start "$worker"
timeout -s KILL 60 "$BY" rotate certificates || fail "the rotation fails with no run left"
echo ok
