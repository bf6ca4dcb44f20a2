#!/bin/bash
# A local cluster has one worker, with an open branch. `rotate certificates` tells the worker to stop. It then takes no runs, and
# waits for another worker to take the branch. Whether the rotation is done or refused, runs must go on and the branch must keep its work.
# Breaks: docs/operations.md, "All of these work while commits flow".
# CONTROL=1 has a second worker.
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers $((1 + ${CONTROL:-0}))
must by branch open --id held
must by branch exec held -- sh -c 'echo work >work'
timeout -s KILL 25 "$BY" rotate certificates
[ $? != 137 ] || fail "the rotation hangs: $(by status | grep worker)"
timeout 30 "$BY" run -- touch other || fail "a new run did not land"
by branch commit held || fail "the branch did not land"
[ "$(by cat work)" = work ] || fail "the branch lost its work"
timeout -s KILL 60 "$BY" rotate certificates || fail "the rotation fails with no branch open"
echo ok
