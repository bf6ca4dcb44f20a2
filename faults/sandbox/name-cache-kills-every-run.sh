#!/bin/bash
# Promised: docs/sandbox.md ("memory is short once tenants hold eight times what is still free ...; file caches do not count").
# A worker has 1 GiB. One after another, a tenant's runs look for files that are not in /cache, as builds do. Each stays within --memory 64MiB.
# Should: they all commit, and so does any later run. Nothing is running, and all that the tenant "holds" is a cache that the kernel would drop.
# Does: the kernel's cached names outlive each sandbox, stay charged to the tenant, and count as held. Once they pass the mark, the worker kills
# every run of that tenant, even one of 15 MiB, so the kernel's limit is never reached and the cache is never dropped. The idle worker stays `up`.
# CONTROL=1: the runs look for the same 1,000 names over and over.
# Lane: quiet
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../lib/container.sh"

up; must by node stop worker-1; contained 1024 "$BY" node start worker-1
must by tenant set red --memory 64MiB
names=1000000000; [ -z "${CONTROL:-}" ] || names=1000
look='import os, sys
for n in range(int(sys.argv[1]) * 100000, (int(sys.argv[1]) + 1) * 100000): os.path.exists("/cache/%0200d" % (n % int(sys.argv[2])))'
lost=0
for n in $(seq 30); do by run --tenant red -- python3 -c "$look" $n $names >run.log 2>&1 || lost=$((lost + 1)); done
sleep "${IDLE:-20}"
killed=0
for n in $(seq 10); do
	by run --tenant red -- python3 -c 'import time; small = b"x" * (10 << 20); time.sleep(0.5)' >run.log 2>&1 || killed=$((killed + 1))
done
cat run.log; by status | grep worker-1
[ $((lost + killed)) = 0 ] || fail "$lost of 30 builds were killed for memory, and then, on an idle worker, $killed of 10 runs that need 15 MiB"
echo ok
