#!/bin/bash
# On SIGTERM a worker moves its open branches, or keeps them until it can. Instead a worker with too little memory takes
# them, and then kills those that it cannot load, with nothing kept. Here eight idle branches, each with 100 MB in /tmp,
# move to a worker of 2 GB, which would run them all if they were opened there.
# Breaks: N10, "moves branches, or keeps them until it can"; O4, a restart of one node at a time "fails no run".
# Cause (read): fetchSnapshot and restore in internal/worker/lifecycle/restore.go borrow twice the snapshot's size without
# waiting, after the first worker has given the run up. Each moved branch also keeps its archive in memory for good.
# Repeats: 3 of 3. It needs cgroup v1, as faults/capped does. CONTROL=1 stops the first worker before the branches are opened.
SRC=$(realpath "${SRC:?set SRC to a checkout}")
. "$(dirname "$0")/../lib.sh"
. "$LIB/branches.sh"
up
large=$(pid_of worker-1)
replace_worker() {
	join_worker 2
	kill -TERM "$large"
	within 60 is_gone "$large" || echo "the worker still has branches"
}
[ -z "${CONTROL:-}" ] || replace_worker
ids=
for _ in $(seq 8); do
	id=$(by branch open) || exit 2
	ids="$ids $id"
	must inside "$id" 'echo work >$BRANCHYARD_RUN; for i in $(seq 100); do head -c 1000000 /dev/zero >/tmp/f$i; done'
done
[ -n "${CONTROL:-}" ] || replace_worker
lost=0
for id in $ids; do timeout 20 "$BY" branch commit "$id" 2>&1 || lost=$((lost + 1)); done
[ $lost = 0 ] || fail "an orderly stop of their worker lost $lost of 8 open branches"
