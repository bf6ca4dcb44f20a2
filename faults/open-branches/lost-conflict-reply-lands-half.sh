#!/bin/bash
# After a conflict that no caller has heard of, exec exits 125. Instead the conflict counts as heard once the worker has
# replied. If the client's link fails just then, commit exits 5, the next exec works, and the next commit exits 0 and lands
# the rest of the work without the dropped edit. No command has ever shown a conflict.
# Breaks: N8, "After an unheard conflict `exec` exits 125"; N9.
# Cause (read): commit in internal/worker/openbranch/branch.go clears untold as it fills in the reply. Unlike a refresh,
# a conflict needs no acknowledgement from the caller.
# Repeats: 3 of 3. CONTROL=1 has a link that does not fail.
. "$(dirname "$0")/../lib.sh"
. "$LIB/branches.sh"
export XDG_STATE_HOME=$T/state
up
land 'echo first >library'
id=$(by branch open) || exit 2
must inside "$id" 'echo "new function" >>library; echo "calls it" >caller'
land 'echo "the rival was here" >library'

gateway=$(by status --json | jq -r '.nodes[] | select(.role == "gateway") | .http_address')
text='the rival was here'; [ -z "${CONTROL:-}" ] || text='no reply has this'
python3 "$LIB/link_fails.py" "$gateway" "$text" >address & MOCK=$!
await 10 test -s address
BRANCHYARD_ADDR=$(cat address) BRANCHYARD_TOKEN=$(cat "$BRANCHYARD_DIR/admin.token") by branch commit "$id"
first=$? MOCK=$(running $MOCK)
inside "$id" 'cat library caller >/dev/null' # as running the tests would
ran=$?
by branch commit "$id"
second=$?
echo "commit exited $first, exec $ran, commit $second. library has: $(by cat library)"
[ $first = 6 ] || [ $second != 0 ] || fail "half of the work landed, and the caller never heard of a conflict"
