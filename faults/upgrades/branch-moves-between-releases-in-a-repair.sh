#!/usr/bin/env bash
# An open branch on a worker of 0.6 hears of a conflict, and moves to a new worker. It must be repaired there, and land whole.
# With CASE=back it moves the other way.
# Breaks, if it fails: docs/operations.md, a rolling upgrade fails no run.
# Other cases: back
. "$(dirname "$0")/../lib.sh"
OLD=$(realpath "${BY_06:?set BY_06 to the binary of 0.6}")
must "$OLD" up --sequencers 1 --stores 1 --gateways 1 --workers 2
land 'echo 1 >count'
must by node stop worker-2 # stopping one worker at a time decides where the run goes
second=$BY
if [ "${CASE:-}" = back ]; then second=$OLD; must by node stop worker-1; must by node start worker-1; fi
id=$(by branch open) || exit 2
# shellcheck disable=SC2016
add='echo $(($(cat count) + 1)) >count'
must by branch exec "$id" -- sh -ec "$add; echo work >work; echo mine >~/notes"
land "$add"
by branch commit "$id" >said 2>&1
[ $? = 6 ] || { cat said; exit 2; }
must "$second" node start worker-2
must by node stop worker-1
must by branch exec "$id" -- sh -ec "$add; cat ~/notes >>work"
by branch commit "$id" || fail 'the repaired branch did not land'
[ "$(by cat count) $(by cat work | xargs)" = '3 work mine' ] || fail "it landed $(by cat count) and $(by cat work)"
