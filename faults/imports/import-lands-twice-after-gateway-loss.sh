#!/usr/bin/env bash
# An import is one commit, even if its gateway is lost. It commits, and its gateway dies before answering. Another run then undoes it.
# The client imports a second time, under a new id, and so wipes out that later commit. Reservations only fix the order of events.
# A repository's import first loses a race, so that it is its second try that commits. CASE=folder imports a folder, which has one try.
# Breaks: C9; R1; docs/api.md, "the client sends it again from the start, and it keeps its id".
# Cause (read): client/importretry.go, importReserving, takes a new id and plans afresh for each try, and never asks whether the
# try before it committed.
# Other cases: folder
# Repeats: 3 of 3. CONTROL=1 lets the gateway live.
. "$(dirname "$0")/../lib.sh"
. "$LIB/imports.sh"
must by up --sequencers 1 --stores 1 --gateways 2 --workers 1
change() { echo "$1" | tee site/a site/b >/dev/null; [ "${CASE:-}" = folder ] || commit site "$1"; }
if [ "${CASE:-}" = folder ]; then mkdir site; else must git init site; fi
change old; must by import site
change folder
[ "${CASE:-}" = folder ] || { hold a; first=$HOLDER; }
hold b; second=$HOLDER
by import site -m 'The folder' >import.log 2>&1 &
importer=$!
await 60 someone_waits
if [ "${CASE:-}" != folder ]; then
	must by branch exec "$first" -- chmod +x a; must by branch commit "$first"
	has_lost() { by runs | grep -q conflict; }
	await 60 has_lost
fi
is_parked() { by reservations | grep -q parked; }
await 60 is_parked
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
	if [ "${CASE:-}" = folder ]; then land 'echo old >b'; else must by revert "$(by log --json | jq -rs 'first(.. | .run? // empty)')"; fi
); rc=$?
[ -n "${CONTROL:-}" ] || kill -KILL "$pid"
[ $rc = 0 ] || exit 2
wait $importer; echo "the import exits $?"; cat import.log; by log
by cat b | grep -qx old || fail "the import landed twice, and erased a commit that was made after it had landed"
[ "$(by log | grep -c '  The folder$')" = 1 ] || fail "the import landed twice"
