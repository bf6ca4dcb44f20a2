#!/bin/bash
# An agent has finished, and its run's last worker dies during the check of its automatic apply. The leader ends the run,
# and the agent's changes can still be seen and applied, once.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
up
must by tenant set default --allow-apply
by run --id job --max-attempts 1 --auto-apply --check 'echo checking; sleep 300' -- sh -c 'seq 50000 >work' >run.log 2>&1 &
must timeout 100 sh -c 'until grep -q ^checking run.log; do sleep 0.1; done'
must kill -9 "$(by status --json | jq '.nodes[] | select(.name == "worker-1").pid')"
wait $! && exit 2
must by node start worker-1

by diff job | grep -c '^+50000' || fail "the run kept nothing: $(cat run.log)"
by apply job || fail "its changes cannot be applied"
[ "$(by cat work | wc -l)" = 50000 ] || fail "the file is not whole"
by apply job --json | grep already_done || fail "a second apply did not end already_done"
