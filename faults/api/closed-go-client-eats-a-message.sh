#!/bin/bash
# A Go agent gives up a ReceiveWait in the only way that it can, by Close from another goroutine. A message that is sent AFTER Close has
# returned must reach the agent, or stay in the mailbox. Instead the closed wait takes it and returns an error, and the run commits.
# Breaks: S19, B9; agentserver/wait.go, "A waiter that has gone must not take a message".
# Cause (read): Dial in agent/client.go makes a blocking socket, which the waiting call keeps open, and Close does not shut it down.
# Repeats: 3 of 3. CONTROL=1 does not close.
SRC=$(realpath "${SRC:?set SRC to a checkout}")
. "$(dirname "$0")/../lib.sh"
up
must env CGO_ENABLED=0 go build -C "$SRC" -o "$T/tools/closing" "$LIB/closing.go"
must by import --no-git tools
"$BY" run -- ./closing "${CONTROL:-}" >run.log 2>&1 &
for _ in $(seq 300); do grep -q ready run.log && break; sleep 0.1; done
must by message send jobs job-1
wait $!
cat run.log
grep -q received run.log || exit 2
grep -q job-1 run.log || by message list jobs | grep -q job-1 || fail "job-1 has left the mailbox, and the agent was never given it"
