#!/bin/bash
# A worker reaches the sequencer over a healthy link of 10 Mb/s (MBIT), and nothing fails. One run of tenant red commits 14 MB of context values, within
# the documented 16 MiB. It should only be slow. Instead the worker's heartbeats wait behind it on the same connection, the leader gives up a worker
# that is sending to it all the time, and another tenant's open branch is killed `worker_lost`, with all its work. The run does it again, and is killed too.
# Breaks: R4 and docs/guarantees.md (only a worker that is *silent* for 10 s loses its runs), R2, B7.
# Cause (read): cluster/leaderclient/heartbeat.go, beatOnce, uses the connection of the commits, whose outbox (cluster/rpc/outbox.go) is first in, first out.
#   The leader renews a lease only at a heartbeat. The fix of large-commit-topples-leaders covers only Raft's heartbeats.
# Repeats: 3 of 3. CONTROL=1 commits the same bytes over the same link, in seven runs.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
up
must by tenant set red
must by node stop worker-1
cp "$BRANCHYARD_DIR"/nodes/{worker,sequencer}-1.json .
python3 "$LIB/slowlinks.py" "${MBIT:-10}" worker-1.json sequencer-1.json >link.log 2>&1 &
export MOCK=$!
for _ in $(seq 100); do grep -q ready link.log && break; sleep 0.1; done
"$BY" serve --config "$T/worker-1.json" --data "$BRANCHYARD_DIR/data/worker-1" >worker.log 2>&1 &
land 'echo 1 > f'

must by branch open --id precious
must by branch exec precious -- sh -c 'echo work > result'
runs=1 values=14; [ -z "${CONTROL:-}" ] || runs=7 values=2
for i in $(seq "$runs"); do
	must by run --tenant red --detach --id "big$i" -- python3 -c '
import os, socket, sys
link = socket.socket(socket.AF_UNIX); link.connect(os.environ["BRANCHYARD_SOCKET"])
for n in range(int(sys.argv[2])):
    fields = b"context_put", f"{sys.argv[1]}/{n}".encode(), b"x" * 1000000
    link.sendall(b" ".join(b"%d" % len(f) for f in fields) + b"\n" + b"".join(fields))
    assert link.recv(999) == b"2\nok"' "$i" "$values"
	timeout 100 "$BY" receipt --wait --json "big$i" | jq -c "{outcome, reason, lost_workers}"
done
grep 'for lost' worker.log
by branch commit precious || fail "an open branch was killed, though nothing had failed"
