#!/bin/bash
# Promised: a lost worker's run starts again elsewhere, the receipt arrives in bounded time, even if the worker never returns.
# One of two workers can no longer call out (an outgoing firewall rule; or its machine can open no connections), and still answers the gateway.
# Should: after 10 s the leader gives it up, its run starts again on the idle worker, and the caller gets `committed`.
# Does: the leader does give it up, but the gateway goes on waiting for that worker's answer, so nobody restarts the run. It is killed (`worker_lost`)
# after 25 s, and the caller is not even told that: `run` hangs for as long as the fault lasts. CONTROL=1: the worker is cut off in both directions.
. "$(dirname "$0")/../lib/netns.sh"
. "$(dirname "$0")/../lib.sh"
trap 'heal; clean' EXIT

up; restart_as 5001 worker-1
timeout 75 "$BY" run --id job -- sh -c 'echo started; sleep 4; echo done >result' >run.log 2>&1 &
run=$!
for _ in $(seq 100); do grep -q started run.log && break; sleep 0.05; done
must by node add worker; note_ports
block 5001 sequencer-1 store-1 gateway-1
[ -z "${CONTROL:-}" ] || block 0 worker-1
wait $run; status=$?
cat run.log; by status | grep worker; by receipt job | head -3
[ $status != 124 ] || fail "the caller had no answer after 75 s"
[ $status = 0 ] || fail "the run did not start again on the idle worker"
echo ok
