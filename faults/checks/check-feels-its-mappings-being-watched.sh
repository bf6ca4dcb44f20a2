#!/usr/bin/env bash
# One thread of a check waits in epoll_wait while another maps a sparse file of 16 MiB. Should: the wait goes on, as an agent's does.
# CASE=sigcont blocks and raises SIGCONT, and then empties a file that it has mapped. Should: the signal is still pending.
# Cause: the tracer interrupts every thread once a hole is mapped. Its alert is a SIGSTOP, for which Linux discards a pending SIGCONT.
# Only a worker that may use BPF sends alerts, so that case passes where root may not.
# Other cases: sigcont
# CONTROL=1 runs the program as an agent.
. "$(dirname "$0")/../lib.sh"
up
mkdir site
cat >site/sparse.py <<'PY'
import contextlib, ctypes, mmap, os, threading, time
libc, results = ctypes.CDLL(None), []
poll, (ready, wake) = libc.epoll_create1(0), os.pipe()
libc.epoll_ctl(poll, 1, ready, ctypes.create_string_buffer(b"\1", 16))
waiter = threading.Thread(target=lambda: results.append(libc.epoll_wait(poll, ctypes.create_string_buffer(16), 1, -1)))
def settle() -> None:
    with contextlib.suppress(OSError):  # the thread has ended
        while not results and open(f"/proc/self/task/{waiter.native_id}/wchan").read() not in ("ep_poll", "do_epoll_wait"):
            time.sleep(0.01)
waiter.start()
settle()
with open("/tmp/sparse", "w+b") as file:
    file.truncate(16 << 20)
    with mmap.mmap(file.fileno(), 0):
        settle()
        os.write(wake, b"x")
        waiter.join()
exit(0 if results == [1] else "it was felt")
PY
cat >site/sigcont.py <<'PY'
import mmap, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCONT])
with open("/tmp/mapped", "w+b", buffering=0) as file:
    file.write(b"x" * 4096)
    with mmap.mmap(file.fileno(), 0):
        signal.raise_signal(signal.SIGCONT)
        open("/tmp/mapped", "wb").close()
exit(0 if signal.SIGCONT in signal.sigpending() else "it was felt")
PY
must by import site
check="python3 ${CASE:-sparse}.py"
if [ -n "${CONTROL:-}" ]; then land "$check"; exit; fi
must by tenant set default --required-check "$check"
by run --timeout 2m -- sh -c 'echo 1 >f' >said 2>&1 && exit
cat said
grep -q 'it was felt' said || exit 2
fail "the check did not run as an agent does"
