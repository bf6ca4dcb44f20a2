#!/usr/bin/env bash
# While the gateway that schedules a campaign does not answer, the lists of campaigns said that none of its runs was live,
# and the list of runs left out the queued ones without a word. CONTROL=1 pauses no gateway.
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 1 --gateways 2 --workers 1
printf '%s\n' '{"id": "slow", "command": ["sleep", "600"]}' '{"id": "next", "command": ["true"], "after": ["slow"]}' >runs.jsonl
must by campaign start upgrade runs.jsonl
for _ in $(seq 300); do [ "$(by campaign list --json | jq '.campaigns[0].live')" != 1 ] || break; sleep 0.1; done
mapfile -t gateways < <(by status --json | jq -r '.nodes[] | select(.role == "gateway") | .pid, .http_address')
at() { BRANCHYARD_ADDR=$1 BRANCHYARD_TOKEN=$(cat "$BRANCHYARD_DIR/admin.token") "$BY" "${@:2}"; }
for paused in 0 2; do # either may be the scheduler
	[ -n "${CONTROL:-}" ] || kill -STOP "${gateways[paused]}"
	at "${gateways[3 - paused]}" campaign list >campaigns; at "${gateways[3 - paused]}" runs >runs 2>&1
	kill -CONT "${gateways[paused]}"
	live=$(awk '$1 == "upgrade" { print $6 }' campaigns)
	[ -n "$live" ] || exit 2
	[ "$live" != 0 ] || fail "one run is live, and the list says none"
	grep -qE '^next |may be missing' runs || fail "a queued run is left out in silence"
done
