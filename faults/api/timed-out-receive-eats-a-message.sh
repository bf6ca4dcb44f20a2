#!/bin/bash
# In a run, `timeout 1 branchyard message receive jobs` ends while the store is paused for a moment. The message must stay for the next
# receive. Instead the worker takes it once the store answers, for a caller that has gone. The next receive skips it, and the commit drops it.
# Breaks: S19, B9; agentserver/wait.go, "A waiter that has gone must not take a message".
# Cause (read): receiveWait looks at the connection only between polls, and deliver (agentserver/socket.go) tells the branch of a reply
# that it could not send only for submit_or_restart. Plain receive is the same. Any slow step will do: a store, an election, a reservation.
# Repeats: 3 of 3. CONTROL=1 does not pause the store.
. "$(dirname "$0")/../lib.sh"
up
store=$(by status --json | jq '.nodes[] | select(.role == "store").pid')
must by message send jobs job-1
must by message send jobs job-2
must by branch open --id worker
must by branch exec worker -- true </dev/null
[ -n "${CONTROL:-}" ] || kill -STOP "$store"
timeout 20 "$BY" branch exec worker -- timeout 1 branchyard message receive jobs </dev/null >seen
echo "the first receive exited $?"
kill -CONT "$store"
sleep 2
by branch exec worker -- branchyard message receive jobs </dev/null >>seen
by branch commit worker
by message list jobs >>seen
cat seen
grep -q job-2 seen || exit 2
grep -q job-1 seen || fail "job-1 has left the mailbox, and nobody was given it"
