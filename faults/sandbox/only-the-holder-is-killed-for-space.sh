#!/bin/bash
# Promised: the worker ends runs whose files fill its disk, and no others.
# Should: a run is killed for deleted files in /cache, however it keeps them, though nobody waits for the processes that write them.
# Another run of its tenant, which writes and deletes all the while, lands.
# Needs root, for a loop device. CONTROL=1: it keeps no file. In the case "named", the files are not deleted.
# Other cases: mapped blocked named
. "$(dirname "$0")/../lib.sh"
trap 'by down >/dev/null 2>&1; umount -l "$T/cluster/data/worker-1" 2>/dev/null; clean' EXIT

up; must by node stop worker-1
truncate -s 500M disk; must mkfs.ext4 -q -m 0 -O ^has_journal disk; must mount -o loop,noinit_itable disk cluster/data/worker-1
must by node start worker-1
by run --timeout 5m -- sh -ec 'exec 3>result; churn() { head -c 5M /dev/zero >/cache/part; rm /cache/part; }
	for n in $(seq 120); do churn; done; echo built
	until [ -e /cache/over ]; do churn; sleep 0.1; done' >innocent 2>&1 & innocent=$!
until grep -q built innocent; do must kill -0 $innocent; sleep 0.1; done
by run --timeout 5m -- python3 -c '
import ctypes, os, signal, sys, tempfile, threading, time
way, libc, size = "closed" if sys.argv[2] else sys.argv[1], ctypes.CDLL(None), 10 << 20
signal.signal(signal.SIGCHLD, signal.SIG_IGN)
full = os.pipe()[1]
os.write(full, bytes(65536))
def free(): return (disk := os.statvfs("/cache")).f_bavail * disk.f_bsize
for _ in range(free() // size - 3):
    fd, name = tempfile.mkstemp(dir="/cache")
    if way != "named": os.unlink(name)
    if os.fork() == 0:
        os.write(fd, bytes(size))
        os._exit(0)
    try: os.wait()
    except ChildProcessError: pass
    if way == "mapped": libc.mmap(None, 4096, 1, 1, fd, ctypes.c_long(0))
    if way == "blocked":
        thread = threading.Thread(target=libc.sendfile, args=(full, fd, ctypes.byref(ctypes.c_long(0)), size), daemon=True)
        thread.start()
        while "pipe" not in open(f"/proc/self/task/{thread.native_id}/wchan").read() and thread.is_alive(): time.sleep(0.01)
    if way: os.close(fd)
for _ in range(600):
    if free() > 200 << 20: sys.exit("the files were freed")
    time.sleep(0.1)
print("filled")' "${CASE:-}" "${CONTROL:-}" >said 2>&1
cat said
! grep -q filled said || fail "a run kept its worker's disk full"
must grep -qE 'scratch_limit|were freed' said
touch cluster/data/worker-1/sandbox/caches/tenant-default/over
wait $innocent || fail "a run that holds nothing ended: $(tail -n 1 innocent)"
