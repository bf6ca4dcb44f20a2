#!/usr/bin/env bash
# An import is one commit, even if its gateway is lost. A folder import that has lost a race once commits in its second try, and its
# gateway dies before answering. Another run then edits an imported file. The client imports the folder a second time, under a new id,
# and so wipes out that later commit without naming the file. Reservations only fix the order of events.
# Breaks: C9; R1; docs/api.md, "the client sends it again from the start, and it keeps its id".
# Cause (read): client/importretry.go, importReserving, takes a new id and plans afresh for each try, and never asks whether the
# try before it committed.
# Repeats: 3 of 3. CONTROL=1 lets the gateway live.
HERE=$(cd "$(dirname "$0")" && pwd)
. "$(dirname "$0")/../lib.sh"
. "$HERE/helpers.sh"
must by up --sequencers 1 --stores 1 --gateways 2 --workers 1
mkdir site; echo old | tee site/a site/b >/dev/null; must by import site
echo folder | tee site/a site/b >/dev/null
hold a; first=$HOLDER; hold b; second=$HOLDER
by import site -m 'The folder' >import.log 2>&1 &
importer=$!
await 60 someone_waits
must by branch exec "$first" -- sh -c 'echo first >a'; must by branch commit "$first"
await 60 grep -q 'trying again' import.log
second_try_waits() { by reservations | grep -q parked; }
await 60 second_try_waits
name=$(by runs --json | jq -r 'first(.live[].worker | select(startswith("gateway")))')
by status --json >status.json
pid=$(jq -er --arg name "$name" '.nodes[] | select(.name == $name) | .pid' status.json) || exit 2
other=$(jq -er --arg name "$name" '.nodes[] | select(.role == "gateway" and .name != $name) | .http_address' status.json) || exit 2
[ -n "${CONTROL:-}" ] || kill -STOP "$pid"
(
	BRANCHYARD_TOKEN=$(cat "$BRANCHYARD_DIR/admin.token")
	export BRANCHYARD_ADDR=$other BRANCHYARD_TOKEN
	by branch close "$second" >/dev/null 2>&1
	imported() { [ "$(by cat b)" = folder ]; }
	await 60 imported
	land 'echo later >>b'
); rc=$?
[ -n "${CONTROL:-}" ] || kill -KILL "$pid"
[ $rc = 0 ] || exit 2
wait $importer; echo "the import exits $?"; cat import.log; by log
by cat b | grep -qx later || fail "the import landed twice, and erased a commit that was made after it had landed"
[ "$(by log | grep -c 'The folder')" = 1 ] || fail "the import landed twice"
