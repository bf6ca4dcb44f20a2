#!/usr/bin/env bash
# A check's program has no signal handler, and waits in epoll_wait while its child exits. Should: the wait goes on, as an agent's does.
# Cause: Linux wakes a traced thread for a signal that it ignores (sig_ignored). A write to a full pipe is cut short in the same way.
# CONTROL=1 runs the program as an agent.
. "$(dirname "$0")/../lib.sh"
up
mkdir site
# One child exits once its parent waits. Another wakes the parent once the first is a zombie.
cat >site/wait.py <<'PY'
import ctypes, os, time
libc, parent, (ready, wake) = ctypes.CDLL(None), os.getpid(), os.pipe()
poll = libc.epoll_create1(0)
libc.epoll_ctl(poll, 1, ready, ctypes.create_string_buffer(b"\1", 16))
def until(path: str, text: str) -> None:
    while text not in open(path).read():
        time.sleep(0.01)
if not (child := os.fork()):
    until(f"/proc/{parent}/wchan", "poll")
    os._exit(0)
if not os.fork():
    until(f"/proc/{child}/status", "zombie")
    time.sleep(20)
    os.write(wake, b"x")
    os._exit(0)
exit(libc.epoll_wait(poll, ctypes.create_string_buffer(16), 1, -1) != 1)
PY
must by import site
check='python3 wait.py'
if [ -n "${CONTROL:-}" ]; then land "$check"; exit; fi
must by tenant set default --required-check "$check"
by run -- sh -c 'echo 1 >f' || fail "the wait was interrupted"
