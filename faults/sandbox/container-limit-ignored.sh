#!/bin/bash
# Promised: docs/limits.md ("a worker's memory is the machine's, or its container's"), without cgroups a worker still works.
# A worker that cannot make cgroups, as in most containers and for most users who are not root, has 512 MiB. One run after another reads some
# of the workspace's 560 MB. Should: the worker sizes its slots, cache and pool for 512 MiB, and every run commits.
# Does: it sizes them for the whole machine, so its cache alone may take 768 MiB, and the kernel kills it. CONTROL=1: it may make cgroups.
# Lane: quiet
# Takes: 60 s
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../lib/container.sh"

[ "$(awk '/MemTotal/ { print $2 }' /proc/meminfo)" -gt 8000000 ] || exit 2
flag=--no-cgroups; [ -z "${CONTROL:-}" ] || flag=
must by up --sequencers 1 --stores 1 --gateways 1 --workers 1 $flag
for n in $(seq 14); do mkdir -p tree/$n; head -c 40000000 /dev/urandom | split -a 3 -b 16000 - tree/$n/; done
must by import tree; rm -r tree
must by node stop worker-1; contained 512 "$BY" node start worker-1
for n in $(seq 14); do
	by run --max-attempts 1 -- sh -c "cat $n/* | wc -c" >run.log 2>&1 || fail "run $n, which only reads 40 MB: $(tail -1 run.log); $(grep oom_kill\  "$BOX/memory.oom_control")"
done
echo ok
