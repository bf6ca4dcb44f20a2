#!/bin/bash
# On SIGTERM a running command gets 5 s, and then its branch moves. Instead, if the command is waiting for a file that
# another run has reserved, the move waits as long as that run does. A machine that is taken away 30 s after its notice
# takes the branch and all of its work with it, though another worker had room.
# Breaks: N10, "Running commands get 5 s, then exit 125"; Z12.
# Cause (read): leave in internal/worker/openbranch/move.go does not interrupt the command, whose call keeps the branch
# busy until the reservation comes, so Branch.Save in internal/worker/branch/save.go cannot enter.
# Repeats: 3 of 3. CONTROL=1 has the command sleep in place of waiting for the file.
. "$(dirname "$0")/../lib.sh"
. "$LIB/branches.sh"
up_with_two_workers
land 'echo 1 >a; echo 1 >b'
must by run --id holder --detach --reserve a -- sleep 200
holds() { by reservations | grep -q 'holder.*holding'; }
await 20 holds
for _ in $(seq 20); do
	id=$(by branch open --reserve b) || exit 2
	[ "$(worker_of "$id")" = "$(worker_of holder)" ] || break
	must by branch close "$id"
done
must inside "$id" 'echo work >b'
command='echo 2 >>a'; [ -z "${CONTROL:-}" ] || command='sleep 90'
inside "$id" "echo started; $command" >out &
await 20 test -s out
sleep 1
by reservations
pid=$(pid_of "$(worker_of "$id")")
stop_worker_of "$id" 30 || kill -KILL "$pid"
wait
inside "$id" 'grep work b' || fail "the branch had not moved 30 s after SIGTERM, and was lost with its worker"
