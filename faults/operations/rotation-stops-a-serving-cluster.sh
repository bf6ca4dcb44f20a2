#!/bin/bash
# A local cluster serves with one of its three sequencers dead. `rotate certificates` must refuse, or keep it serving. It restarts a second sequencer,
# which then waits for the dead one, so that nothing commits any more. (The wait is K1; here the operator's own tool walks into it.)
# Breaks: O8 (`rotate certificates` works while commits flow).
# Cause (read): cli/operate/rotate.go, reissue, restarts every running node without asking whether the others can spare it.
# Repeats: 3 of 3. CONTROL=1 kills no sequencer.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 3 --stores 1 --gateways 1 --workers 1
[ -n "${CONTROL:-}" ] || must by node stop sequencer-3 --kill
land 'echo 1 > file'

timeout 40 "$BY" rotate certificates
timeout -s KILL 20 "$BY" counter add after 1 || fail "the cluster committed before the rotation, and no longer does"
