#!/bin/bash
# On SIGTERM a worker moves its open branches. Instead it reads the scratch folders of all of them into its own memory at
# once. A worker of 2 GB with twelve idle branches, each with 150 MB in /tmp on its disk, is killed for memory within
# seconds. Every branch is then killed with nothing kept, though another worker had room.
# Breaks: N10; Z12, "On SIGTERM a worker ... moves open branches"; O4, a restart of one node at a time "fails no run".
# Cause (read): moveWhenStopping in internal/worker/move.go starts all moves together. packScratch in
# internal/worker/openbranch/move.go gathers up to 256 MiB for each in a doubling buffer, before any memory is borrowed.
# Repeats: 3 of 3. It needs cgroup v1, as faults/capped does. CONTROL=1 empties /tmp before the SIGTERM.
SRC=$(realpath "${SRC:?set SRC to a checkout}")
. "$(dirname "$0")/../lib.sh"
. "$LIB/branches.sh"
up
join_worker 2
large=$(pid_of worker-1); kill -TERM "$large"; await 30 is_gone "$large"
ids=
for _ in $(seq 12); do
	id=$(by branch open) || exit 2
	ids="$ids $id"
	must inside "$id" 'echo work >$BRANCHYARD_RUN; for i in $(seq 150); do head -c 1000000 /dev/zero >/tmp/f$i; done'
	[ -z "${CONTROL:-}" ] || must inside "$id" 'rm /tmp/f*'
done
up
kill -TERM "$(cat joined.pid)"
within 60 is_gone "$(cat joined.pid)" || echo "the worker still has branches"
lost=0
for id in $ids; do timeout 40 "$BY" branch commit "$id" 2>&1 || lost=$((lost + 1)); done
tail -3 joined.log
[ $lost = 0 ] || fail "an orderly stop of their worker lost $lost of 12 open branches"
