#!/usr/bin/env bash
# A check's program has no signal handler, and waits in epoll_wait while its child exits. Should: the wait goes on, as an agent's does.
# Cause: Linux wakes a traced thread for a signal that it ignores (sig_ignored). A write to a full pipe is cut short in the same way.
# CONTROL=1 runs the program as an agent.
. "$(dirname "$0")/../lib.sh"
up
check="python3 -c 'import ctypes, os; libc = ctypes.CDLL(None); os.posix_spawnp(\"sleep\", [\"sleep\", \"1\"], os.environ)
exit(libc.epoll_wait(libc.epoll_create1(0), ctypes.create_string_buffer(16), 1, 5000))'"
if [ -n "${CONTROL:-}" ]; then land "$check"; exit; fi
must by tenant set default --required-check "$check"
by run -- sh -c 'echo 1 >f' || fail "the wait was interrupted"
