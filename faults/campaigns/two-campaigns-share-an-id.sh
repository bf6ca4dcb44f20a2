#!/bin/bash
# An id that another campaign holds is refused by line number. If one tenant starts two campaigns at the same moment, both get the id.
# Only one of the two commands runs, yet both campaigns count it as committed, `already_run` is 0, the lines that wait for it
# start and land without it, and both `campaign wait` exit 0.
# Breaks: U2, U3, U4, U5 (docs/campaigns.md, "an id that ... another campaign holds is refused by its line number").
# Cause: internal/gateway/queue/add.go, start and checkIDs (read). The edit lock is per campaign, and the ids reach the directory only
# in publish, after they are stored. `run --queue --id` (addWaiting) has the same gap. For a large file the gap lasts seconds.
# Repeats: 3 of 3, within five rounds. CONTROL=1 starts the second campaign after the first `start` has returned.
. "$(dirname "$0")/../lib.sh"
. "$LIB/queue.sh"
up
for round in $(seq 25); do
	for name in api web; do
		cat >$name.jsonl <<END
{"id": "build-$round", "command": ["sh", "-c", "sleep 1; echo built > $name-$round.built"]}
{"id": "release-$name-$round", "command": ["sh", "-c", "echo released > $name-$round.released"], "after": ["build-$round"]}
END
	done
	start() { by campaign start $1-$round $1.jsonl --json >$1.out 2>$1.err; }
	start api & first=$!
	[ -z "${CONTROL:-}" ] || within 20 test -s api.out
	start web & second=$!
	accepted=
	wait $first && accepted=api
	wait $second && accepted="$accepted web"
	[ -n "$accepted" ] || { cat api.err web.err; echo "SETUP FAILED: neither campaign was accepted"; exit 2; }
	for name in $accepted; do
		timeout 60 "$BY" campaign wait $name-$round >wait.log 2>/dev/null || continue
		[ "$(field already_run <$name.out)" = 0 ] || continue
		by cat $name-$round.built >/dev/null 2>&1 ||
			fail "$(cat wait.log). But its build never ran, and its release has landed: $(by ls | grep -o "[a-z]*-$round\.[a-z]*" | xargs)"
	done
	rm -f api.out web.out
done
echo ok
