#!/bin/bash
# A queued run that was accepted gets a receipt, even if another tenant asked for its id at the same moment.
# CONTROL=1: the second tenant asks after the first has its answer.
. "$(dirname "$0")/../lib.sh"
up
must by tenant set red
must by tenant set blue
red_token=$(by tenant token red) && blue_token=$(by tenant token blue) || exit 2
for i in $(seq 30); do
	BRANCHYARD_TOKEN=$red_token by run --queue --id "run-$i" -- true >/dev/null 2>&1 &
	red=$!
	[ -z "${CONTROL:-}" ] || wait $red
	BRANCHYARD_TOKEN=$blue_token by run --queue --id "run-$i" -- true >/dev/null 2>&1 || continue
	wait $red || continue
	fail "both tenants were told that run-$i is accepted"
done
wait
