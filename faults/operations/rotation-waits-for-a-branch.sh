#!/bin/bash
# Two workers with `--slots 1` have more open branches than one can hold. `rotate certificates` stops the first, and some find no room.
# The rotation must be done or refused in good time. It waits up to 11 minutes, and then fails.
# Breaks: docs/operations.md, "All of these work while commits flow".
# CONTROL=1 gives each worker room for all.
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers 2 --slots $((1 + 15 * ${CONTROL:-0}))
for n in $(seq 8); do must timeout 20 "$BY" branch open --id "held$n"; done
timeout -s KILL $((15 + 60 * ${CONTROL:-0})) "$BY" rotate certificates
status=$?
workers=$(by status | grep worker)
for n in $(seq 8); do timeout 20 "$BY" kill "held$n"; done
[ $status != 137 ] || fail "the rotation hangs: $workers"
echo ok
