#!/bin/bash
# Promised: an agent cannot exhaust its worker through the socket, past their pool of memory, a third of the worker's, a call gets ENOMEM.
# A worker has 1 GiB. One run, with --memory 64MiB, makes ten typed writes of 250 MiB, one after another, within the 256 MiB of a request.
# Should: each succeeds, or gets ENOMEM. Does: the kernel kills the worker, and every tenant's runs with it. The pool is charged for the bytes
# that have come, but they are read into a buffer that doubles, and the worker's collector knows nothing of the limit. CONTROL=1: writes of 20 MiB.
# Lane: quiet
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../lib/container.sh"

up; must by node stop worker-1; contained "${WORKER_MIB:-1024}" "$BY" node start worker-1
must by tenant set red --memory 64MiB
worker() { by status --json | jq -r '.nodes[] | select(.name == "worker-1") | .pid'; }
before=$(worker)
size=250; [ -z "${CONTROL:-}" ] || size=20
for n in $(seq "${RUNS:-1}"); do
	timeout 100 "$BY" run --tenant red --max-attempts 1 -- python3 -c '
import os, socket, sys
size = int(sys.argv[1])
for _ in range(10):
    with socket.socket(socket.AF_UNIX) as branch:
        branch.connect(os.environ["BRANCHYARD_SOCKET"])
        try:
            branch.sendall(b"5 1 %d\nwritea" % (size << 20))
            for _ in range(size): branch.sendall(b"x" * (1 << 20))
            print(branch.recv(200), flush=True)
        except OSError as error: print(error, flush=True)
os.remove("a")' $size >>run.log 2>&1 &
done; wait
uniq -c run.log
[ "$(worker)" = "$before" ] || fail "the worker was killed for memory ($(grep 'oom_kill ' "$BOX/memory.oom_control"))"
echo ok
