#!/usr/bin/env bash
# Runs that do not fit a worker's memory wait. A worker has 2 GiB. Twelve tenants each send one agent that takes 250 MB at once and then waits for 8 s.
# Each has just run the same agent there, so its size is known. Right: some wait, and all land, as when one tenant sends all twelve.
# Does: all start, and 7 to 9 are killed (`memory_limit`), though each is its tenant's only run and far below its limit.
# Breaks: R16 (runs not fitting a worker's memory wait), W12 (runs wait for room). The brief has 40 tenants, each spread over every worker.
# Cause: internal/cluster/admission/memory.go, hasMemory (read). A tenant's first sandbox always starts, however many tenants use that exception.
# journal/sharing-memory.md states the rule, but does not list it among the ways in which runs outgrow a worker.
# Repeats: 3 of 3. CONTROL=1 has one tenant send all twelve.
# Lane: quiet
. "$(dirname "$0")/../lib.sh"
must taskset -pc "$(python3 -c 'import os, random; c = sorted(os.sched_getaffinity(0)); print(*random.sample(c, min(4, len(c))), sep=",")')" $$ # the worker gets four cores
. "$LIB/box.sh"
up; boxed 2048 worker-1
agent='import sys, time; held = b"x" * 250_000_000; time.sleep(int(sys.argv[1]))'
for i in $(seq 12); do
	must by tenant set "team$i"
	must by run --tenant "team$i" -- python3 -c "$agent" 1
done
for i in $(seq 12); do
	tenant=team$i; [ -z "${CONTROL:-}" ] || tenant=team12
	timeout 150 "$BY" run --tenant "$tenant" -- python3 -c "$agent" 8 >"log.$i" 2>&1 || echo "$i" >>failed &
done
wait
[ ! -e failed ] || fail "$(wc -l <failed) of 12 runs did not land: $(cat "log.$(head -1 failed)")"
