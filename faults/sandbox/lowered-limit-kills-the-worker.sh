#!/usr/bin/env bash
# A worker follows a change of its container's memory limit. After the limit of an idle one is lowered, runs that only read files get it killed by the kernel.
# Breaks: Z13 (workers follow a changing `memory.max`), L5 (its cache takes at most a fifth of its memory).
# Cause (read): internal/worker/worker.go, lines 79 to 110, sizes the caches, the branches' pool and the slots once.
# Fix: size them again whenever the limit is read.
# Repeats: 3 of 3, as root with cgroup v1. CONTROL=1 starts the worker under the low limit.
# Lane: quiet
# Takes: 70 s
. "$(dirname "$0")/../lib.sh"
. "$LIB/container.sh"
up
for n in $(seq 14); do mkdir -p tree/$n; head -c 40000000 /dev/urandom | split -a 3 -b 16000 - tree/$n/; done
must by import tree; rm -r tree
first=2800; [ -z "${CONTROL:-}" ] || first=400
must by node stop worker-1; contained $first "$BY" node start worker-1
echo $((400 << 20)) >"$BOX/memory.limit_in_bytes" || exit 2
sleep 5
for n in $(seq 14); do
	timeout 60 "$BY" run --max-attempts 1 -- sh -c "cat $n/* | wc -c" >run.log 2>&1 ||
		fail "run $n, which only reads 40 MB: $(tail -n 1 run.log); $(grep 'oom_kill ' "$BOX/memory.oom_control"); $(by status | grep ^worker)"
done
