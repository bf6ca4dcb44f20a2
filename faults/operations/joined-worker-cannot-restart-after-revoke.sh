#!/bin/bash
# `node revoke` says that "workers that have joined stay", and the manual that only `node remove` shuts one out. But once its token is
# revoked, such a worker cannot start again from its own data folder, so the next crash, reboot or rolling upgrade loses it.
# Breaks: Z11; `node revoke --help`; docs/operations.md, "a process died ... start it again".
# Cause (read): cli/operate/join.go, join, keeps only the key, and joins anew at each start.
# Repeats: 3 of 3. CONTROL=1 leaves out the revocation.
. "$(dirname "$0")/../lib.sh"
up
token=$(by node token) || exit 2
gateway=$(by status --json | jq -r '.nodes[] | select(.role == "gateway").http_address')
starts() {
	"$BY" serve --join "$gateway" --token "$token" --data joined 2>"$1" & MOCK=$!
	for _ in $(seq 300); do
		[ -n "$(running "$MOCK")" ] || { MOCK=; return 1; }
		grep -qs '"starting"' "$1" && by status --json | jq -e '[.nodes[] | select(.role == "worker" and .state == "up")] | length == 2' >/dev/null && return
		sleep 0.1
	done
	exit 2
}
starts first.log || exit 2
[ -n "${CONTROL:-}" ] || must by node revoke "$token"
kill "$MOCK"; wait "$MOCK"
starts second.log || fail "the worker cannot start again: $(tail -1 second.log)"
kill "$MOCK"; wait "$MOCK"; MOCK=
