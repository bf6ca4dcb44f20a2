#!/usr/bin/env bash
# A run that is reported as refused never lands. `run --id` dies with its terminal while the run waits for its turn. The same user asks again
# on the same machine, as the manual says to, and gets exit code 4. Then the run lands, so whoever sends it under a new id has it twice.
# With CASE=kill the first command gets SIGKILL.
# Breaks: F3, R12 (a refusal "leaves nothing"), R13, C6, B16.
# Cause (read): client/unsettled.go, outcomeOf, notes an id only after its call has failed. internal/cli/root.go, line 19, does not catch SIGHUP.
# Fix: note a chosen id before the first send, and remove the note on a definite answer to that send. Another sender of the id needs the cluster's help.
# Repeats: 4 of 4. CONTROL=1 ends the first command with SIGTERM.
# Other cases: kill
. "$(dirname "$0")/../lib.sh"
. "$LIB/nodes.sh"
export XDG_STATE_HOME=$T/state
must by up --sequencers 1 --stores 1 --gateways 1 --workers 1 --slots 1
must by tenant set default --max-live-runs 1
must by run --detach --id busy -- sh -c 'echo started; sleep 200'
must within 20 printed busy started
signal=HUP; [ -z "${CASE:-}" ] || signal=KILL; [ -z "${CONTROL:-}" ] || signal=TERM
waits() { by runs --json | jq -e --arg id "$1" '.queued[] | select(.id == $id)' >/dev/null; }
for id in pay-{1..10}; do # several, since a second request that goes to the busy worker only waits
	"$BY" run --id "$id" -- touch "$id" & first=$!
	must within 20 waits "$id"
	kill -$signal $first; wait $first
done 2>/dev/null

must by node add worker
for id in pay-{1..10}; do
	timeout 3 "$BY" run --id "$id" -- touch "$id"
	[ $? = 4 ] || continue
	must by tenant set default --max-live-runs 100; must by kill busy
	! within 20 has_file "$id" || fail "the run was reported as refused, and then landed: $(by receipt "$id" 2>&1)"
	break
done
