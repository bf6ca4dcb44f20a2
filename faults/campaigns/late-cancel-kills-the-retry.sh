#!/bin/bash
# A try that its client gave up on must not take effect after later calls about the same campaign. The link to one gateway stalls
# while Python's `cancel()` is sent on it, and the client cancels through the other gateway. The user then calls `retry()`.
# When the link recovers, the abandoned `cancel` arrives and kills every retried run.
# Breaks: D13, C7, U5 (docs/guarantees.md, "Any call may arrive again, however late, and the copy is harmless").
# Cause: python/branchyard/campaign.py, _control (read), sends a fenceId but no fencePosition, and schedule/control.go, Control, remembers
# only the last id. So a late `resume` also undoes a `pause`. For every client, the fence is kept in the campaign's header, which `remove`
# deletes, and queue/calls.go, removeCampaign, ignores the fence.
# Repeats: 3 of 3. CONTROL=1 leaves out the stall.
# Lane: quiet
. "$(dirname "$0")/../lib.sh"
. "$LIB/queue.sh"
must by up --sequencers 1 --stores 1 --gateways 2 --workers 1
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=${SRC:?}/python:$LIB timeout 150 python3 - "$(node_field gateway-1 http_address)" "$(node_field gateway-2 http_address)" <<'END'
import os, subprocess, sys, time
from stalledlink import Link, connect
link = Link(sys.argv[1])
cluster = connect(link, sys.argv[2])
campaign = cluster.start_campaign("upgrade", [f"sleep 12; echo new > file-{i}" for i in range(3)])
if not os.environ.get("CONTROL"):
    link.open.clear()
if campaign.cancel().killed != 3 and campaign.wait().killed != 3:
    sys.exit("SETUP FAILED: the runs ended before they were cancelled")
campaign.retry()
link.open.set()
status = campaign.wait()
if not status.succeeded:
    print(f"FAULT: nobody cancelled after the retry, and {status.killed} of {status.total} runs were killed: {status.failures}")
    sys.exit(10)
END
case $? in 0) echo ok ;; 10) exit 1 ;; *) exit 2 ;; esac
