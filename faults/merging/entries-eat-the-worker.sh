#!/usr/bin/env bash
# A typed call that finds no memory waits, or fails with ENOMEM. 24 runs each set one entry in three files of 9 MB, under the rule `keys`.
# The kernel kills their 2 GiB worker, and every tenant's runs with it.
# Breaks: X6 (an agent cannot exhaust its worker through the socket), L5 (memory for all branches and sockets).
# Cause (traced by a heap profile): internal/workspace/merge, Draft.SetEntry, calls openTable, and format.parseKeyValue takes many times the
#   file's size. That was 810 of the heap's 1,050 MB, which is more than the branches' whole pool.
# Fix: borrow a table's likely size from the pool before parsing it, for as long as the table lives.
# Repeats: 4 of 4, as root with cgroup v1. CONTROL=1 only reads the files.
# Lane: quiet
# Takes: 90 s
. "$(dirname "$0")/../lib.sh"
. "$LIB/container.sh"
up; printf '[[merge]]\npath = "table*"\nrule = "keys"\n' >policy.toml; must by policy set policy.toml
land 'for f in $(seq 12); do seq 400000 | sed "s/.*/key$f-&=00000000/" >table$f; done'
must by node stop worker-1; contained 2048 "$BY" node start worker-1
call='set_entry(f"table{f}", f"key{f}-{n}", "1")'; [ -z "${CONTROL:-}" ] || call='read(f"table{f}")'
pids=()
for n in $(seq 24); do
	timeout 120 "$BY" run -- python3 -c "
import time
from branchyard import Branch
n = $n
with Branch() as branch:
    for f in (n % 12 + 1, (n + 5) % 12 + 1, (n + 7) % 12 + 1):
        branch.$call
        time.sleep(2)" >"run-$n.log" 2>&1 & pids+=($!)
done
worker=$(by status --json | jq '.nodes[] | select(.role == "worker") | .pid') peak=0
while [ -n "$(running "${pids[@]}")" ]; do
	used=$(awk '/^RssAnon/ { print int($2 / 1024) }' "/proc/$worker/status" 2>/dev/null)
	if [ -z "$used" ]; then
		kill $(running "${pids[@]}")
		fail "the worker died after reaching $peak MiB: $(grep 'oom_kill ' "$BOX/memory.oom_control")"
	fi
	[ "$used" -le $peak ] || peak=$used
	sleep 0.1
done
echo "the worker reached $peak MiB, and $(cat run-*.log | grep -c ' committed as') of 24 runs committed"
