#!/usr/bin/env bash
# Once `campaign pause` has returned, none of the campaign's runs starts. Just after a gateway's orderly restart, the other one goes on starting them.
# Breaks: U5 (docs/campaigns.md: pause stops starting runs).
# Cause (read): internal/gateway/queue/current.go, awaitRecentCheck, lets a replaced scheduler start runs for checkValidity. A gateway that returns takes
#   its queues back at once, with no lease to wait for.
# Fix: a new scheduler answers no pause, cancel or kill until checkValidity has passed since it wrote its token, and withdraws waiting runs after that.
# Repeats: 4 of 4. CONTROL=1 leaves out the restart.
# Takes: 60 s
. "$(dirname "$0")/../lib.sh"
. "$LIB/nodes.sh"
must by up --sequencers 1 --stores 1 --gateways 2 --workers 1
must by run --queue --id probe -- true; must by receipt --wait probe
schedules() { curl -s --noproxy '*' "http://$(node_field "$1" http_address)/metrics" | grep -q '^branchyard_gateway_runs_total{.*committed'; }
either() { owner=gateway-1 other=gateway-2; schedules $owner || { owner=gateway-2 other=gateway-1; schedules $owner; }; }
must within 10 either
address=$(node_field $owner http_address) other=$(node_field $other http_address)
going() { [ "$(at "$other" campaign status "$1" --json | jq .committed)" -gt 0 ]; }
for round in $(seq 12); do
	seq 3000 | jq -c --arg name "c$round" '{id: "\($name)-\(.)", command: ["branchyard", "counter", "add", $name, "1"]}' >runs.jsonl
	[ -n "${CONTROL:-}" ] || must by node stop $owner
	must at "$other" campaign start c$round runs.jsonl --parallel 2
	must within 30 going c$round
	[ -n "${CONTROL:-}" ] || must by node start $owner
	must at "$address" campaign pause c$round
	paused=$(date +%s%N); sleep 2
	late=$(by runs --json | jq -c --argjson paused "$paused" '[.ended[], .live[] | (.receipt // .).accepted_unix_ns - $paused | select(. > 1e8) / 1e6 | floor]')
	echo "round $round: $late"
	[ "$late" = '[]' ] || fail "runs of a paused campaign were started this many ms after the pause had returned: $late"
done
