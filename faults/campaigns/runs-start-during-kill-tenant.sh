#!/bin/bash
# No commit of a tenant lands while `kill --tenant` is under way. With many campaigns, the kill cancels them one at a time and tells the leader last,
# so meanwhile the queue goes on starting the other campaigns' runs in the places that come free, and those land.
# Breaks: R15, U8 (docs/campaigns.md, "`kill --tenant`: is cancelled, like all that the tenant has queued").
# Cause: internal/gateway/queue/calls.go, cancelAll (read): one commit and one dispatch for each campaign, with nothing holding the rest back.
# internal/gateway/kill.go, killTenant, waits for that before it asks the leader.
# Repeats: 3 of 3. CONTROL=1 puts the same runs in one campaign.
. "$(dirname "$0")/../lib.sh"
. "$LIB/queue.sh"
up
must by tenant set default --max-live-runs 10
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=${SRC:?}/python timeout 200 python3 - <<'END'
import os, subprocess, sys, time
from branchyard.cluster import Cluster
cluster, by = Cluster.from_environment(), os.environ["BY"]
subprocess.run([by, "run", "--", "sh", "-c", "mkdir started; touch started/0"], check=True, capture_output=True)
for number in range(900):
    name = "all" if os.environ.get("CONTROL") else f"package-{number:03}"
    cluster.start_campaign(name, [f"touch started/$(date +%s%N); sleep 0.2 # {number} {i}" for i in range(40)])
began = time.time()
subprocess.run([by, "kill", "--tenant", "default"], check=True)
took = time.time() - began
starts = [int(name.split("/")[-1]) / 1e9 for name in subprocess.check_output([by, "ls", "started"], text=True).split()]
late = [start for start in starts if start > began + 1]
if late:
    print(f"FAULT: the kill took {took:.1f} s, and {len(late)} runs that started over a second after it was sent have landed")
    sys.exit(10)
print(f"the kill took {took:.1f} s")
END
case $? in 0) echo ok ;; 10) exit 1 ;; *) exit 2 ;; esac
