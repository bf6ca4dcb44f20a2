#!/bin/bash
# A receipt gives the cpu_us of all attempts.
# An agent ignores SIGCHLD, as daemons and some job runners do, and its child computes for 2 s.
# Should: cpu_us is about 2,000,000. Does: it is a few thousand, since init adds up only what wait4 returns. CONTROL=1: the agent waits as usual.
. "$(dirname "$0")/../lib.sh"

up
must by run --id burn -- python3 -c '
import os, signal, sys, time
if not sys.argv[1]: signal.signal(signal.SIGCHLD, signal.SIG_IGN)
if os.fork() == 0:
    while time.process_time() < 2: pass
    os._exit(0)
try: os.wait()
except ChildProcessError: pass' "${CONTROL:-}"
used=$(by receipt burn --json | jq -r .cpu_us)
[ "$used" -ge 1900000 ] || fail "the run used 2 s of CPU, and its receipt says $used µs"
echo ok
