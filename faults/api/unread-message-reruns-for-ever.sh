#!/bin/bash
# An agent leaves the reply to one receive unread, and receives again on another connection. The run should end, and lose no message.
# Instead the agent is started again without end, whatever its --timeout and --max-attempts.
# Breaks: promise 3 (a receipt in bounded time); docs/commands.md, "Give --max-attempts 1 to an agent whose effects ... must not be repeated".
# Cause (read): lifecycle/repair.go, sealWork, runs the agent again in the same attempt, and nothing counts that.
# Repeats: 3 of 3. CONTROL=1 reads the reply.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
up
for attempts in 1 6; do
	land "branchyard message send box$attempts first; branchyard message send box$attempts second"
	timeout -s INT 30 "$BY" run --max-attempts $attempts -- python3 -c '
import os, select, socket, sys
from branchyard import Branch
print("started")
link = socket.socket(socket.AF_UNIX)
link.connect(os.environ["BRANCHYARD_SOCKET"])
link.sendall(b"7 4\nreceive" + sys.argv[1].encode())
select.select([link], [], [])
if sys.argv[2]:
    print(link.recv(100))
print(Branch().receive(sys.argv[1]))' box$attempts "${CONTROL:-}" >output 2>&1
	starts=$(grep -c '^started' output) || exit 2
	[ "$starts" -le $attempts ] || fail "with --max-attempts $attempts, the agent was started $starts times"
	{ cat output; by message list box$attempts; } | grep first || fail "the first message is lost"
done
