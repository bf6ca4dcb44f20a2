#!/usr/bin/env bash
# Under `retain`, a file's oldest change is below the kept history. A page of its log must not name that as the next. CONTROL=1: all is kept.
. "$(dirname "$0")/../lib.sh"
up; land 'echo 1 >f'
for _ in $(seq 10); do must by counter add n 1; done
land 'echo 2 >f'
if [ -z "${CONTROL:-}" ]; then
	must by retain 3
	for _ in $(seq 120); do by cat f --at 1 >/dev/null 2>&1 || break; sleep 0.5; done
	by cat f --at 1 && { echo "SETUP FAILED: version 1 is still kept"; exit 2; }
fi
PYTHONPATH=$SRC/python python3 -c '
import branchyard.cluster
cluster, at = branchyard.cluster.Cluster.from_environment(), 12
while at:
    at = cluster.call("Log", {"path": "f", "limit": 1, "at": at}).get("next")' || fail "a page named a next one that cannot be read"
