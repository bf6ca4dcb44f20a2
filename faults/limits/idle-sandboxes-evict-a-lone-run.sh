#!/usr/bin/env bash
# One tenant alone can hold about three quarters of a worker's memory, and caches do not count. A worker has 1 GiB, and a run of 600 MiB lands on it.
# Four builds then each leave 45,000 small files in /cache, and end. The same run of 600 MiB is sent again, as the only run in the cluster.
# Right: it lands. Does: it is killed (`memory_limit`, "Run fewer at once"), to make room for caches of sandboxes that run nothing.
# Breaks: W12, R16; docs/sandbox.md#limits, "one alone can hold about three quarters" and "file caches do not [count as held]".
# Cause: internal/base/cgroup/evict.go, evict and dropLeftovers, with sandbox.go, HoldsMemory (read, and seen in the groups' kmem counters). An idle sandbox
# in the pool may keep 256 MiB of the kernel's cached names, whatever the worker's size. That counts as held, but is reclaimed only from sandboxes that are gone,
# and eviction takes the largest sandbox, which is the live run, before any idle one.
# Repeats: 3 of 3. CONTROL=1 has the same builds use their loopback, so that their sandboxes are not kept in the pool.
# Lane: quiet
. "$(dirname "$0")/../lib.sh"
. "$LIB/box.sh"
up; boxed 1024 worker-1
large() { by run -- python3 -c 'import time; held = b"x" * (600 << 20); time.sleep(2)'; }
must large
build='
import os, socket, sys
if sys.argv[2]:
    with socket.create_server(("127.0.0.1", 0)) as server: socket.create_connection(server.getsockname()).close()
os.mkdir(sys.argv[1])
for n in range(45_000): open(f"{sys.argv[1]}/object-{n}", "w").close()'
builds=
for i in 1 2 3 4; do by run -- python3 -c "$build" "/cache/build-$i" "${CONTROL:-}" >>builds.log 2>&1 & builds+=" $!"; done
for pid in $builds; do wait "$pid" || { cat builds.log; echo "SETUP FAILED: a build did not land"; exit 2; }; done
large >first.log 2>&1 && exit 0
fail "the only live run ended: $(cat first.log)"
