#!/bin/bash
# Once `campaign pause` has returned, none of its queued runs may start. If a worker does not answer for half a second,
# pause reports success with 0 live runs all the same. The runs that were sent to that worker then start and commit.
# After a longer silence, `campaign status` goes on counting those committed runs as queued.
# Breaks: U5; docs/campaigns.md, pause will "stop ... starting runs".
# Cause (read): internal/gateway/queueports.go, Withdraw, drops the error of a silent worker, and control in queue/calls.go
#   answers anyway. Neither the worker nor the leader knows that a campaign is paused.
# Repeats: 4 of 4. CONTROL=1 does not stop the worker.
. "$(dirname "$0")/../lib.sh"
up
land 'echo 0 > n'
worker=$(by status --json | python3 -c 'import json, sys; print(*(n["pid"] for n in json.load(sys.stdin)["nodes"] if n["role"] == "worker"))')
newest() { by runs --json | python3 -c 'import json, sys; r = json.load(sys.stdin); print(max(x["accepted_unix_ns"] for x in r["live"] + r["ended"]))'; }

for name in one two three; do # the gateway may notice the silence before it sends a run
	for n in $(seq 12); do echo "{\"command\": [\"sh\", \"-c\", \"sleep 3; echo $n > $name$n\"]}"; done >lines
	land "echo $name > n"
	[ -n "${CONTROL:-}" ] || kill -STOP "$worker"
	(sleep 6; kill -CONT "$worker") &
	must by campaign start $name lines --parallel 4
	sleep 1
	by campaign pause $name; code=$? paused=$(date +%s%N)
	wait
	sleep 5
	by runs | grep "^$name-" | cut -c1-70; by campaign status $name
	late=$((($(newest) - paused) / 1000000))
	[ $code != 0 ] || [ $late -lt 1000 ] || fail "a run started $late ms after pause had returned"
	must by campaign cancel $name
done
