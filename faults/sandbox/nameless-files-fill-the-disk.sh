#!/bin/bash
# Promised: the worker ends runs whose files fill its disk.
# Should: a run is killed for deleted files that only a socket keeps, which no search of folders or descriptors finds.
# Needs root, for a loop device. CONTROL=1: the files have names.
# In the case "unreaped", nobody waits for the processes that write, so the kernel forgets how much they wrote.
# In the cases that begin with "cache", the files are in /cache.
# Other cases: unreaped cache cache-unreaped
. "$(dirname "$0")/../lib.sh"
trap 'by down >/dev/null 2>&1; umount -l "$T/cluster/data/worker-1" 2>/dev/null; clean' EXIT

up; must by node stop worker-1
truncate -s 1G disk; must mkfs.ext4 -q -m 0 -O ^has_journal disk; must mount -o loop,noinit_itable disk cluster/data/worker-1
must by node start worker-1
folder=/tmp unreaped=
[[ ${CASE:-} != cache* ]] || folder=/cache
[[ ${CASE:-} != *unreaped ]] || unreaped=1
by run --timeout 5m -e TMPDIR=$folder -- python3 -c '
import os, signal, socket, sys, tempfile, time
unreaped, (sender, receiver) = sys.argv[1], socket.socketpair()
if unreaped: signal.signal(signal.SIGCHLD, signal.SIG_IGN)
while (disk := os.statvfs(tempfile.gettempdir())).f_bavail * disk.f_bsize > 40 << 20:
    fd, name = tempfile.mkstemp()
    if not sys.argv[2]: os.unlink(name)
    if os.fork() == 0:
        os.write(fd, bytes(10 << 20))
        os._exit(0)
    try: os.wait()
    except ChildProcessError: pass
    socket.send_fds(sender, [b"x"], [fd])
    os.close(fd)
print("filled", flush=True)
time.sleep(20)' "$unreaped" "${CONTROL:-}" >said 2>&1
cat said
if ! grep -q scratch_limit said; then
	must grep -q filled said
	fail "a run kept its worker's disk full"
fi
echo ok
