#!/bin/bash
# One `campaign start` runs each line once. The link to one gateway stalls while the command line sends the call on it, so it starts the
# campaign through the other gateway. The user waits for it and removes it. When the link recovers, the abandoned try makes the campaign
# again and every line lands a second time. This is late-start-lands-twice, whose fix reaches only Python.
# Breaks: U1, R1, D13 (docs/guarantees.md, "Any call may arrive again, however late, and the copy is harmless").
# Cause: client/campaigns.go, StartFile (read), sets no FencePosition, and queue/fences.go, passCall, takes 0 for "always open".
# Repeats: 3 of 3. CONTROL=1 leaves out the stall.
. "$(dirname "$0")/../lib.sh"
. "$LIB/queue.sh"
must by up --sequencers 1 --stores 1 --gateways 2 --workers 1
for amount in 1 10 100; do echo '{"command": ["branchyard", "counter", "add", "paid", "'$amount'"]}'; done >runs.jsonl
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=${SRC:?}/python:$LIB timeout 150 python3 - "$(node_field gateway-1 http_address)" "$(node_field gateway-2 http_address)" <<'END'
import os, subprocess, sys, time
from stalledlink import Link
class StallsAtStart(Link):
    seen = False
    def take(self, client, pieces):
        try:
            while data := client.recv(65536):
                if b"payroll" in data and not self.seen:
                    self.seen = True
                    if not os.environ.get("CONTROL"):
                        self.open.clear()
                pieces.put((time.monotonic(), data))
        except OSError:
            pass
        pieces.put((time.monotonic(), b""))
link = StallsAtStart(sys.argv[1])
token = open(os.environ["BRANCHYARD_DIR"] + "/admin.token").read().strip()
def by(*words, **env):
    return subprocess.check_output([os.environ["BY"], *words], env=os.environ | env, text=True)
owed = 0
while not link.seen:  # the command line picks its first gateway at random
    if (owed := owed + 111) > 2220:
        sys.exit("SETUP FAILED: the link was never chosen")
    by("campaign", "start", "payroll", "runs.jsonl", BRANCHYARD_ADDR=f"{link.address},{sys.argv[2]}", BRANCHYARD_TOKEN=token)
    by("campaign", "wait", "payroll")
    by("campaign", "remove", "payroll")
def paid():
    return int(by("counter", "get", "paid"))
if paid() != owed:
    sys.exit("SETUP FAILED: the campaign did not land")
link.open.set()
end = time.monotonic() + 8
while time.monotonic() < end and paid() != owed + 111:
    time.sleep(0.2)
if paid() != owed:
    print(f"FAULT: lines that add {owed} have added {paid()}, and the removed campaign is back:\n{by('campaign', 'list')}")
    sys.exit(10)
END
case $? in 0) echo ok ;; 10) exit 1 ;; *) exit 2 ;; esac
