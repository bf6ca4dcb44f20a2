#!/bin/bash
# One Run with 70 receive effects takes 70 messages of 1 MiB. They are too large to come with the result, so Logs must stream them, or the
# run must be refused. Instead it commits, the mailbox is empty, and `logs` (and Go's Logs and RunAttached) fail for good after 30 s:
# "message size ... is larger than configured max". No client of the project can get the messages.
# Breaks: L8; docs/limits.md, "32 MiB of received messages; Logs streams the rest" and "one message: 64 MiB".
# Cause (read): Output.encode in internal/worker/lifecycle/output.go stores the result as one frame with no bound, and
# outputStream.finish in internal/gateway/output.go sends all stored frames in one message.
# Repeats: 3 of 3. CONTROL=1 takes 56.
SRC=$(realpath "${SRC:?set SRC to a checkout}")
. "$(dirname "$0")/../lib.sh"
up
for _ in 1 2 3 4 5; do
	must by run -- python3 -c '
from branchyard import Branch
for _ in range(14):
    Branch().send("jobs", b"m" * 2 ** 20)'
done
count=70
[ -z "${CONTROL:-}" ] || count=56
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$SRC/python python3 - $count <<'END'
import sys
from branchyard.cluster import Cluster

effects = [{"kind": "KIND_MESSAGE_RECEIVE", "key": "jobs"}] * int(sys.argv[1])
print(Cluster.from_environment().call("Run", {"spec": {"id": "drain", "effects": effects}})["receipt"]["outcome"])
END
found=$({ by logs drain; by message list jobs; } | tr -dc m | wc -c)
[ "$found" = $((70 << 20)) ] || fail "the log and the mailbox give $((found >> 20)) of 70 messages"
