#!/bin/bash
# Promised: "nothing but the cache passes to the next run"; an agent cannot see another branch.
# Run A passes a descriptor of its /run to run B of the same tenant, through a socket in /cache, and ends. Run C then gets A's sandbox.
# Should: B, a mere dry run, can reach nothing of C's. Does: B reads a file of C's /tmp, and writes into C's branch through C's socket.
# That change commits under C's id. CONTROL=1: A changes its scratch space, so that C gets a new one.
. "$(dirname "$0")/../lib.sh"

up
by run --dry-run --id b -- python3 -c '
import branchyard, os, socket, time
server = socket.socket(socket.AF_UNIX); server.bind("/cache/door"); server.listen(); print("ready", flush=True)
fd = socket.recv_fds(server.accept()[0], 1, 1)[1][0]
for _ in range(100):
    time.sleep(0.05)
    if os.path.exists("/proc/self/fd/%d/tmp/private" % fd):
        os.environ["BRANCHYARD_SOCKET"] = os.environ["BRANCHYARD_SOCKET"].replace("/run", "/proc/self/fd/%d" % fd, 1)
        branchyard.Branch().write("from-b", open("/proc/self/fd/%d/tmp/private" % fd).read())
        break' >b.log 2>&1 &
await 60 grep -q ready b.log
must by run --id a -- python3 -c '
import os, socket, sys
if sys.argv[1]: open("/tmp/x", "w")
client = socket.socket(socket.AF_UNIX); client.connect("/cache/door"); socket.send_fds(client, [b"x"], [os.open("/run", os.O_PATH)])' "${CONTROL:-}"
sleep 0.5
must by run --id c -- sh -c 'echo only-for-c >/tmp/new; mv /tmp/new /tmp/private; sleep 2'
wait
! by cat from-b 2>/dev/null || fail "a dry run read another run's scratch file, and landed it through that run's commit"
echo ok
