#!/bin/bash
# On SIGTERM a worker moves an open branch, or keeps it until it can. Instead it hands the branch to a worker whose sandboxes
# are all taken by other open branches. The branch is listed as running, but exec, commit and close wait for as long as
# those stay open, even once the first worker is back and empty.
# Breaks: N10, "moves branches, or keeps them until it can"; N6.
# Cause (read): move in internal/gateway/move.go asks only whether another worker is up. That one accepts the run and then
# waits in enterSlot, while Drive in internal/worker/openbranch/branch.go answers no call of a branch that is moving.
# Repeats: 3 of 3. CONTROL=1 has two slots on each worker.
. "$(dirname "$0")/../lib.sh"
. "$LIB/branches.sh"
slots=1; [ -z "${CONTROL:-}" ] || slots=2
up_with_two_workers --slots $slots
first=$(by branch open --timeout 1h) || exit 2
must inside "$first" 'echo 1 >first'
for _ in $(seq 20); do
	second=$(timeout 10 "$BY" branch open --timeout 1h) || continue
	[ "$(worker_of "$second")" = "$(worker_of "$first")" ] || break
	must by branch close "$second"
done
must inside "$second" 'echo 2 >second'
pid=$(pid_of "$(worker_of "$second")")
if stop_worker_of "$second" 15; then await 30 is_gone "$pid"; must by up; fi
timeout 40 "$BY" branch commit "$second" || { by runs --live; fail "the moved branch answers no call, though a worker is idle"; }
