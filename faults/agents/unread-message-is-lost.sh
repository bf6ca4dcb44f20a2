#!/usr/bin/env bash
# A message whose reply is never read goes back to its mailbox, or the agent is run again. Here it is taken for good, and nobody saw it.
# By default, an agent sends two receives at once and gives both up by closing its connection: only the second message goes back.
# In the other cases a command of an open branch gives up one receive after a later one has been answered. A commit would then restart
# the branch, but not once it has moved for SIGTERM (move), nor in a run from its snapshot (snapshot).
# Breaks: docs/agents.md, "A message whose reply is never read goes back to its mailbox. If a later one has been received by then ...
#   the agent is run again". Other ways to timed-out-receive-eats-a-message.
# Cause (read): worker/sandbox/agentserver/stakes.go, await, takes any next request for proof that the reply was read.
#   lifecycle/snapshot.go, describeRun, does not save session.unheard, for a snapshot or a move, and save settles no stakes.
# Repeats: 3 of 3 for each case. CONTROL=1 sends one receive, or commits the branch where it is.
# Other cases: move snapshot
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers 2
mkdir files
cat >files/agent.py <<'END'
import os, socket, subprocess, sys, time
count = int(sys.argv[1])
link = socket.socket(socket.AF_UNIX)
link.connect(os.environ["BRANCHYARD_SOCKET"])
link.sendall(b"7 3\nreceivebox" * count)
while link.recv(100, socket.MSG_PEEK).count(b"ok") < count:  # only so that it gives up after the replies have come
    time.sleep(0.01)
if sys.argv[2:]:
    subprocess.run(sys.argv[2:], check=True)
link.close()
END
must by import files
for message in first second third; do must by message send box $message; done
if [ -z "${CASE:-}" ]; then
	count=2; [ -z "${CONTROL:-}" ] || count=1
	by run -- python3 agent.py $count
else
	must by branch open --id b
	must by branch exec b -- python3 agent.py 1 branchyard message receive box
	if [ -n "${CONTROL:-}" ]; then
		by branch commit b
	elif [ "$CASE" = move ]; then
		for worker in worker-1 worker-2; do must by node stop $worker; must by node start $worker; done
		by branch commit b
	elif snapshot=$(by branch snapshot b); then
		by run --from "$snapshot" -- true
	fi
	by branch close b >/dev/null 2>&1
fi
left=$(by message list box) || exit 2
grep -q first <<<"$left" || fail "nobody was given the first message, and the mailbox has only: $(xargs <<<"$left")"
