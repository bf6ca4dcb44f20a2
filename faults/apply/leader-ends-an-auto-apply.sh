#!/bin/bash
# An agent has finished, and its run's last worker dies during the check of its automatic apply. The leader ends the run,
# and the agent's changes can still be seen and applied, once. With CASE=retain, more commits than the cluster retains land meanwhile.
# Other cases: retain
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
up
must by tenant set default --allow-apply
land 'touch old'
land 'echo start >work'
[ -z "${CASE:-}" ] || must by retain 10
by run --id job --max-attempts 1 --auto-apply --check 'echo checking; sleep 300' -- sh -c 'seq 50000 >work' >run.log 2>&1 &
must timeout 100 sh -c 'until grep -q ^checking run.log; do sleep 0.1; done'
[ -z "${CASE:-}" ] || for _ in $(seq 20); do must by counter add ticks 1; done
must kill -9 "$(by status --json | jq '.nodes[] | select(.name == "worker-1").pid')"
wait $! && exit 2
must by node start worker-1
# shellcheck disable=SC2016 # the inner shell expands it
[ -z "${CASE:-}" ] || must timeout 100 sh -c 'while "$BY" cat --at 1 old; do sleep 0.5; done; sleep 5' # the horizon moves as far as it will

by diff job | grep -c '^+50000' || fail "the run kept nothing: $(cat run.log)"
by apply job || fail "its changes cannot be applied"
[ "$(by cat work | wc -l)" = 50000 ] || fail "the file is not whole"
by apply job --json | grep already_done || fail "a second apply did not end already_done"
