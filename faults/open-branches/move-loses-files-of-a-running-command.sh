#!/bin/bash
# A command that a move cuts off must leave the branch as a kill at some moment would. Instead /tmp and $HOME come from an
# earlier moment than the workspace. Files that the command moved from the workspace to $HOME in between are in neither.
# Breaks: N10, "A branch keeps its id, files, reads, reservations, log, /tmp and $HOME, but loses its processes".
# Cause (read): saveForMove in internal/worker/lifecycle/move.go packs the scratch folders and then saves the branch,
# and the sandbox's processes run on through both. Pack also walks $HOME and /tmp while they change.
# Repeats: 3 of 3. CONTROL=1 kills the command before the worker is stopped.
. "$(dirname "$0")/../lib.sh"
. "$LIB/branches.sh"
up_with_two_workers
id=$(by branch open) || exit 2
must inside "$id" 'mkdir todo ~/done ~/base; for i in $(seq 4000); do echo $i >todo/$i; done
	for i in $(seq 30); do head -c 1000000 /dev/urandom >~/base/$i; done'
"$BY" branch exec "$id" -- sh -c 'for i in $(seq 4000); do mv todo/$i ~/done/; sleep 0.005; done' </dev/null & mover=$!
await 30 inside "$id" 'test -e ~/done/20'
if [ -n "${CONTROL:-}" ]; then kill -TERM $mover; wait $mover; fi
stop_worker_of "$id" || echo "the branch has stayed"
wait
kept=$(inside "$id" '{ ls todo; ls ~/done; } | sort -u | wc -l') || exit 2
echo "$kept of 4000 files are in todo/ or ~/done"
[ "$kept" = 4000 ] || fail "$((4000 - kept)) files vanished in the move"
