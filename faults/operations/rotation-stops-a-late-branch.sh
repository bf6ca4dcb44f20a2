#!/bin/bash
# A branch is opened on the only worker once `rotate certificates` has begun. The rotation must be done or refused in good time,
# runs must go on, and the branch must keep its work.
# Breaks: docs/operations.md, "All of these work while commits flow".
# CONTROL=1 has a second worker. The folder's lock holds the rotation up after its first look at the branches.
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers $((1 + ${CONTROL:-0}))
exec 9<"$BRANCHYARD_DIR"
must flock 9
timeout -s KILL 60 "$BY" rotate certificates 9<&- & rotation=$!
inode=$(stat -c %i "$BRANCHYARD_DIR")
must timeout 30 sh -c "until grep -q -- '-> FLOCK .*:$inode ' /proc/locks; do sleep 0.05; done"
must by branch open --id held
must by branch exec held -- sh -c 'echo work >work'
flock -u 9
wait $rotation
[ $? != 137 ] || fail "the rotation hangs: $(by status | grep worker)"
timeout 30 "$BY" run -- touch other || fail "a new run did not land"
by branch commit held || fail "the branch did not land"
[ "$(by cat work)" = work ] || fail "the branch lost its work"
timeout -s KILL 60 "$BY" rotate certificates || fail "the rotation fails with no branch open"
echo ok
