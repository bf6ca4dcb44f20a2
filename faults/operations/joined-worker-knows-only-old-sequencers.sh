#!/bin/bash
# A worker has joined, its token is revoked, and the sequencers are replaced while it serves. When it starts again it should come up.
# In the case "down", they are replaced while it is stopped. It then calls those that are gone for ever, and neither serves nor exits.
# Breaks: docs/operations.md, "that worker can start again with the same token and data folder".
# CONTROL=1 leaves out the revocation.
# Other cases: down
. "$(dirname "$0")/../lib.sh"
up
token=$(by node token) || exit 2
gateway=$(by status --json | jq -r '.nodes[] | select(.role == "gateway").http_address')
comes_up() {
	"$BY" serve --join "$gateway" --token "$token" --data joined 2>"$1" & MOCK=$!
	local address deadline=$((SECONDS + $2))
	while [ $SECONDS -lt $deadline ]; do
		address=$(jq -rR 'fromjson? | select(.msg == "starting").address' "$1")
		by status --json | jq -e --arg address "$address" 'any(.nodes[]; .address == $address and .state == "up")' >/dev/null && return
		sleep 0.2
	done
	return 1
}
comes_up first.log 100 || exit 2
[ -n "${CONTROL:-}" ] || must by node revoke "$token"
[ "${CASE:-}" != down ] || { kill -KILL "$MOCK"; wait "$MOCK"; }
must by node add sequencer
must by node remove sequencer-1
land true
[ "${CASE:-}" = down ] || { kill -KILL "$MOCK"; wait "$MOCK"; }
comes_up second.log 20; came=$?
kill -KILL "$MOCK"; wait "$MOCK"; MOCK=
[ $came = 0 ] || fail "the worker did not come up again: $(tail -1 second.log)"
