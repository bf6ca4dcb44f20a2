#!/usr/bin/env bash
# `node remove` waits for a worker's run, and the worker restarts and takes more. The command must drain it again. CONTROL=1: it does not restart.
. "$(dirname "$0")/../lib.sh"
up
must by run --detach --id long --max-attempts 1 -- sleep 600
must by node add worker
state() { by status --json | jq -r '.nodes[] | select(.name == "worker-1") | .state'; }
becomes() { for _ in $(seq 100); do [ "$(state)" = "$1" ] && return; sleep 0.1; done; false; }
"$BY" node remove worker-1 & MOCK=$!
must becomes draining
if [ -z "${CONTROL:-}" ]; then
	kill -STOP "$MOCK" # or it might look just while the worker has no run
	kill -KILL "$(by status --json | jq '.nodes[] | select(.name == "worker-1") | .pid')"; sleep 1
	must by node start worker-1
	for n in $(seq 30); do
		must by run --detach --id "more-$n" -- sleep 600
		by runs --live | grep -q worker-1 && break
	done
	kill -CONT "$MOCK"
fi
becomes draining; drained=$?
must by kill --tenant default; wait "$MOCK"; MOCK=
[ $drained = 0 ] || fail "the worker went on taking runs while the command waited for it"
