#!/bin/bash
# One call of `start` runs each line once. The link to one gateway stalls while the call is sent on it, and the client starts the campaign
# through the other gateway, waits for it and removes it. When the link recovers, the abandoned try makes the campaign again, under new
# ids, and every line lands a second time. A campaign that was cancelled and removed comes back and lands in the same way.
# Breaks: U1, R1, D13 (docs/guarantees.md, "Any call may arrive again, however late, and the copy is harmless").
# Cause: internal/gateway/queue/add.go, start and plan (read). StartCampaign has no fence or id of its own, `remove` leaves no trace, and
# the ids are salted with the time at which the scheduler made the campaign. A late copy also sets `parallel` back.
# Repeats: 3 of 3. CONTROL=1 leaves out the stall.
. "$(dirname "$0")/../lib.sh"
. "$LIB/queue.sh"
must by up --sequencers 1 --stores 1 --gateways 2 --workers 1
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=${SRC:?}/python:$LIB timeout 150 python3 - "$(node_field gateway-1 http_address)" "$(node_field gateway-2 http_address)" <<'END'
import os, subprocess, sys, time
from stalledlink import Link, connect
link = Link(sys.argv[1])
cluster = connect(link, sys.argv[2])
def paid():
    return int(subprocess.check_output([os.environ["BY"], "counter", "get", "paid"]))
if not os.environ.get("CONTROL"):
    link.open.clear()
campaign = cluster.start_campaign("pay", [f"branchyard counter add paid {amount}" for amount in (1, 10, 100)])
if not campaign.wait().succeeded or paid() != 111:
    sys.exit("SETUP FAILED: the campaign did not land")
campaign.remove()
link.open.set()
end = time.monotonic() + 8
while time.monotonic() < end and paid() != 222:
    time.sleep(0.2)
if paid() != 111:
    print(f"FAULT: one start of three lines that add 111 has added {paid()}, and the removed campaign is back: {[c.name for c in cluster.campaigns()]}")
    sys.exit(10)
END
case $? in 0) echo ok ;; 10) exit 1 ;; *) exit 2 ;; esac
