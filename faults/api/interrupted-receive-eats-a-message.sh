#!/bin/bash
# A Python agent gives up on Branch.receive(wait=) by an exception (an alarm, Ctrl-C), and makes another Branch, as docs/python.md says.
# A message that is sent AFTER that must reach the agent, or stay in the mailbox. Instead the abandoned wait takes it, the new Branch
# finds the mailbox empty, and the run commits: the message is gone, and nobody saw it.
# Breaks: C15, S19, B9; agentserver/wait.go, "A waiter that has gone must not take a message".
# Cause (read): Branch._call in python/branchyard/branch.py only sets connection.interrupted, and leaves the socket open for as long as
# the old Branch is referenced (or a forked child has it). receiveWait sees a waiter go only when the socket closes.
# The same mistake: interrupted-restart-commits-nothing.sh, closed-go-client-eats-a-message.sh.
# Repeats: 3 of 3. CONTROL=1 closes the old Branch by hand.
. "$(dirname "$0")/../lib.sh"
up
cat >agent.py <<'END'
import signal, sys, time
from branchyard import Branch

def give_up(*_):
    raise TimeoutError

signal.signal(signal.SIGALRM, give_up)
with Branch() as branch:
    try:
        signal.alarm(1)
        print("received", branch.receive("jobs", wait=60))
        signal.alarm(0)
    except TimeoutError:
        if sys.argv[1]:
            branch.close()
    print("gave up", flush=True)
    time.sleep(4)  # other work
    print("received", Branch().receive("jobs"))
END
"$BY" run -- python3 -c "$(cat agent.py)" "${CONTROL:-}" >run.log 2>&1 &
for _ in $(seq 300); do grep -q 'gave up' run.log && break; sleep 0.1; done
must by message send jobs job-1
wait $!
cat run.log
grep -q received run.log || exit 2
grep -q job-1 run.log || by message list jobs | grep -q job-1 || fail "job-1 has left the mailbox, and the agent was never given it"
