#!/usr/bin/env bash
# A commit that is under way may still land, so Python must raise OutcomeUnknown if the gateway then goes for good.
# It raised a plain ClusterError when that came between two of its calls. CONTROL=1: the gateway stays, and the holder ends.
. "$(dirname "$0")/../lib.sh"
up; land 'echo 0 >file'
must by run --detach --id holder --reserve file -- sh -c 'echo ready; sleep 600'
for _ in $(seq 100); do by logs holder | grep -q ready && break; sleep 0.1; done
between='node stop --kill gateway-1'; [ -z "${CONTROL:-}" ] || between='kill holder'
PYTHONPATH=${SRC:?set SRC to the source tree}/python python3 - "$BY $between" <<'END' || fail "the caller was not told that the commit may land"
import subprocess, sys, time
from branchyard.cluster import Cluster, OutcomeUnknown
cluster = Cluster.from_environment(patience=2)
branch = cluster.open()
branch.exec("echo 1 >file")
call = cluster._transport.call
def noticing(*args, **named):
    reply = call(*args, **named)
    if not reply:
        subprocess.run(sys.argv[1].split())
        time.sleep(1)
    return reply
cluster._transport.call = noticing
try:
    branch.commit()
except OutcomeUnknown:
    pass
END
