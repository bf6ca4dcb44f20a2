#!/bin/bash
# Two healthy workers have one open branch. Each rotation must be done, and the branch must keep its work. Most were refused, or
# stopped half way, since the other worker had not been heard since the sequencer restarted.
# Breaks: docs/operations.md, "All of these work while commits flow".
# CONTROL=1 commits the branch first.
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers 2
must by branch open --id held
must by branch exec held -- sh -c 'echo work >work'
[ -z "${CONTROL:-}" ] || must by branch commit held
for n in 1 2 3 4 5; do timeout -s KILL 90 "$BY" rotate certificates || fail "rotation $n failed"; done
[ -n "${CONTROL:-}" ] || by branch commit held || fail "the branch did not land"
[ "$(by cat work)" = work ] || fail "the branch lost its work"
echo ok
