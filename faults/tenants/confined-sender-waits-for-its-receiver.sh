#!/usr/bin/env bash
# A run that fits in its worker's free memory must land, and wake the large run that waits for its message.
# Once its tentative attempt has ended, it waited instead for the receiver's memory, until the receiver's time limit.
# Breaks: journal/bugs/receivers-keep-out-their-sender.md. Such senders landed before there were tentative attempts.
# Cause: admission's startTentative gave a run's only tentative attempt less memory than it could take without an eviction.
# The sender needs most of that. With `repair` it is tiny, and comes back with a reservation.
# With `crowd` it is tiny, and two other confined runs make memory short.
# Repeats: 3 of 3. CONTROL=1 leaves out the sender's size, the conflict or the others' growth.
# Other cases: repair crowd
# Lane: quiet
. "$(dirname "$0")/../lib.sh"
. "$LIB/box.sh"
up; boxed 1000 worker-1
# start ID ARGUMENTS... returns once the run has said that it is ready.
start() {
	must by run --detach --id "$@"
	for _ in $(seq 600); do
		if by logs "$1" 2>&1 | grep -q ready; then return; fi
		sleep 0.2
	done
	echo "SETUP FAILED: $1 did not start"; exit 2
}
start receiver -- sh -ec 'head -c 640M /dev/zero >/dev/shm/held; sleep 3; echo ready; branchyard message receive jobs --wait 9m'
gate='branchyard message receive $BRANCHYARD_RUN --wait 9m' send='branchyard message send jobs go' patience=120
case ${CASE:-} in
repair)
	must by context put n 0
	work="branchyard context get n; branchyard context put n 1; echo ready"
	start sender --repair "$work" -- sh -ec "$work; sleep 3; $send"
	[ -n "${CONTROL:-}" ] || must by context put n 2
	must by message send sender go
	;;
crowd)
	size=80M; [ -z "${CONTROL:-}" ] || size=1M
	start sender -- sh -ec "echo ready; $gate; $send"
	for id in a b; do
		must by run --detach --id $id -- sh -ec ": $id; $gate; head -c $size /dev/zero >/dev/shm/held; sleep 3"
		sleep 4 # it may start meanwhile, or wait for the receiver to end
	done
	must by message send a go; must by message send b go
	sleep 3
	must by message send sender go
	;;
*)
	size=115M patience=20; [ -z "${CONTROL:-}" ] || size=1M
	start sender -- sh -ec "echo ready; dd if=/dev/zero of=/dev/null count=1 bs=$size; $send"
	;;
esac
for id in sender receiver; do
	timeout $patience "$BY" receipt --wait $id >/dev/null
	[ "$(by receipt --json $id | jq -r .outcome)" = committed ] || fail "the $id has not landed: $(by logs $id 2>&1 | tail -n 1)"
done
