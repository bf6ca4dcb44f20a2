#!/usr/bin/env bash
# Calls that succeed outside a sandbox fail in one. By default that is sendmsg, under a signal whose handler lacks SA_RESTART.
# Cause: worker/sandbox/confine/seccomp.go holds it for the worker, as it does fallocate and landlock_create_ruleset.
# With CASE=link it is a symbolic link of the greatest length in /tmp, which ext4 cannot encrypt.
# CONTROL=1 has no signal, and a shorter link.
# Other cases: link
. "$(dirname "$0")/../lib.sh"
up
by run -- python3 -c '
import ctypes, os, signal, socket, sys
case, control = sys.argv[1:]
if case:
    os.symlink("a" * (4093 if control else 4095), "/tmp/link")
    sys.exit()
libc, ends = ctypes.CDLL(None, use_errno=True), socket.socketpair()
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0 if control else 0.001, 0.001)
failed = any(libc.sendmsg(ends[0].fileno(), bytes(56), 0) for _ in range(20000))
signal.setitimer(signal.ITIMER_REAL, 0)
if failed:
    sys.exit(os.strerror(ctypes.get_errno()))' "${CASE:-}" "${CONTROL:-}" >said 2>&1 && exit
must grep -oE 'Interrupted system call|File name too long' said
fail "the call failed: $(cat must.log)"
