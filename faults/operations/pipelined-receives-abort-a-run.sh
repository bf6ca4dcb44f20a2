#!/bin/bash
# An agent asks for its next message before it has read the last. It reads every reply that comes, and gives up its last wait by
# closing the connection. Its run should commit, as in 0.4. It is run again five times instead, and then aborted.
# With CASE=part a second message has come, which the agent leaves unread. That one alone should go back.
# Breaks: docs/agents.md, "To give up a call, close its connection. A message whose reply is never read goes back to its mailbox".
# Cause: worker/sandbox/agentserver/socket.go, Serve, counts all of a connection's undecided replies as unread if its last is.
# Repeats: 3 of 3 in each case. CONTROL=1 asks for one message.
# Other cases: part
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
up
mkdir files
cat >files/agent.py <<'END'
import os, socket, sys, time
asked, sent = map(int, sys.argv[1:])
link = socket.socket(socket.AF_UNIX)
link.connect(os.environ["BRANCHYARD_SOCKET"])
link.sendall(b"12 3 6\nreceive_waitbox600000" * asked)
while link.recv(100, socket.MSG_PEEK).count(b"ok") < min(asked, sent):
    time.sleep(0.01)
time.sleep(0.2)  # it is busy when the reply comes
assert link.recv(8) == b"2 2\nokm1"
link.close()
time.sleep(1)  # it works on the message
END
must by import files
asked=2; [ -z "${CONTROL:-}" ] || asked=1
sent=1; [ -z "${CASE:-}" ] || sent=2
for n in $(seq $sent); do must by message send box "m$n"; done
by run -- python3 agent.py $asked $sent || fail "an agent that had read its message did not commit"
[ "$(by message list box | grep '^m[12]$')" = "${CASE:+m2}" ] || fail "the mailbox has: $(by message list box | xargs)"
