#!/bin/bash
# With a short `retain`, the reply to `message receive` is lost, and the client is cut off for under its 30 s of patience.
# It should print the message, or fail and say that it is lost. It prints an empty message and exits 0, and the real one has left the mailbox.
# CONTROL=1: all history is kept.
# Takes: 80 s
. "$(dirname "$0")/../lib.sh"
up
[ "${CONTROL:-}" ] || must by retain 5
gateway=$(by status --json | jq -r '.nodes[] | select(.role == "gateway").http_address')
for try in 1 2 3; do # the stores collect at their own times
	python3 "$LIB/outage.py" "$gateway" precious outage >proxy$try.log & MOCK=$!
	for _ in $(seq 50); do [ -s proxy$try.log ] && break; sleep 0.1; done
	must by message send jobs precious
	BRANCHYARD_ADDR=$(head -1 proxy$try.log) BRANCHYARD_TOKEN=$(cat "$BRANCHYARD_DIR/admin.token") "$BY" message receive jobs >got & receiver=$!
	for _ in $(seq 50); do [ -e outage ] && break; sleep 0.1; done
	id=$(by log -n 1 --json | jq -r '.commits[0].run')
	for ((SECONDS = 0; SECONDS < 26; )); do
		for _ in 1 2 3 4 5 6; do must by counter add others 1; done
		by logs "$id" 2>/dev/null | grep -q precious || break
		sleep 0.5
	done
	rm outage; wait $receiver; code=$?
	echo "after an outage of $SECONDS s: exit $code, message \"$(cat got)\", left \"$(by message list jobs)\""
	[ $code != 0 ] || [ "$(cat got)" = precious ] || fail "an empty message was delivered in place of the real one"
	kill $MOCK; MOCK=
	[ -z "${CONTROL:-}" ] || break
done
