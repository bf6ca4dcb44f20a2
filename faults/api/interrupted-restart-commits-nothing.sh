#!/bin/bash
# A Python agent's submit_or_restart() is parked behind a reservation, and an exception (an alarm) interrupts it. The agent makes another
# Branch, as docs/python.md says, and asks again. The first call loses and empties the branch. An agent that did not hear that must be
# run again. Instead the second call lands the empty branch: the receipt says committed, and all of the work is gone.
# Breaks: S10, C15, R2; lifecycle/repair.go, "it did not wait to hear that its branch had started again".
# Cause (read): Branch._call in python/branchyard/branch.py leaves an interrupted connection open, so the write in deliver
# (agentserver/socket.go) succeeds and RestartUnheard is not called. A reply that is written is taken for one that was heard.
# Repeats: 3 of 3. CONTROL=1 sets no alarm.
. "$(dirname "$0")/../lib.sh"
up
land 'echo 1 >input'
must by branch open --id rival --reserve input
must by branch exec rival -- sh -c 'echo 2 >input' </dev/null
cat >agent.py <<'END'
import signal, sys, time
from branchyard import Branch

def give_up(*_):
    raise TimeoutError

def work(branch):
    branch.write("input", branch.read("input") + b"seen\n")
    branch.write("result", "work\n")

signal.signal(signal.SIGALRM, give_up)
with Branch() as branch:
    branch.expect_repair()
    work(branch)
    print("submitting", flush=True)
    try:
        signal.alarm(0 if sys.argv[1] else 1)
        while branch.submit_or_restart():
            work(branch)
    except TimeoutError:
        time.sleep(6)
        with Branch() as another:
            while another.submit_or_restart():
                work(another)
END
"$BY" run -- python3 -c "$(cat agent.py)" "${CONTROL:-}" >run.log 2>&1 &
for _ in $(seq 300); do grep -q submitting run.log && break; sleep 0.1; done
sleep 2
must by branch commit rival
wait $!
status=$?
cat run.log
grep -q submitting run.log || exit 2
[ $status != 0 ] || by cat result || fail "the run committed without its work"
