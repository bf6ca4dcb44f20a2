#!/usr/bin/env bash
# A message of 100 KB is received with `Run`, by a caller that cannot read a stream. It must come with the result. CONTROL=1: it has 100 bytes.
. "$(dirname "$0")/../lib.sh"
size=100000; [ -z "${CONTROL:-}" ] || size=100
up; must by message send box "$(head -c $size /dev/zero | tr '\0' x)"
for try in first repeated; do
	got=$(PYTHONPATH=$SRC/python python3 -c '
import base64, branchyard.cluster
result = branchyard.cluster.Cluster.from_environment().call("Run", {"spec": {"id": "take", "effects": [{"kind": "KIND_MESSAGE_RECEIVE", "key": "box"}]}})
print(result["receipt"]["outcome"], sum(len(base64.b64decode(frame["data"])) for frame in result.get("output", [])))') || exit 2
	[ "$got" = "committed $size" ] || fail "the $try call took a message of $size bytes, and gave: $got"
done
