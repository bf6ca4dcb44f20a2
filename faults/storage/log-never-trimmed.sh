#!/bin/bash
# Promised: (operations.md: "refuses new runs once no majority has room, and resumes when one has"; internal/sequencer/doc.go: a snapshot replaces the log
# once a majority of every shard has made that log durable). Needs root, for three tmpfs disks of 1 GiB.
# One store of three is down for a moment, while commits flow. The sequencers keep the log for it, their disks get low, and new runs are refused.
# The store comes back and catches up. Should happen: the log is trimmed, and runs are accepted again.
# Does happen: the log is never trimmed. Every node is up, no shard lags, and every run is refused with `disk` for good.
# CONTROL=1: the store stays up, under the same load.
# Takes: 70 s
. "$(dirname "$0")/../lib.sh"
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$LIB python3 - <<'PY'
from power import *
SEQUENCERS = ["sequencer-1", "sequencer-2", "sequencer-3"]
def logs(): return [int(metric(s, "branchyard_sequencer_log_bytes")) >> 20 for s in SEQUENCERS]
def main():
    must("up", "--gateways", "1", "--workers", "1"); must("down")
    for s in SEQUENCERS: small_disk(s, 1024)
    must("up"); status()
    if not CONTROL: must("node", "stop", "store-3", "--kill")
    sent = 0
    while sent < 1200:  # MiB, at 15 MiB a second
        began = time.time()
        code, reply = put(4, 1 << 20)
        if code == 429 and not CONTROL: break
        if code != 200: setup_failed(f"{code} {reply}")
        sent += 4; time.sleep(max(0, began + 4 / 20 - time.time()))
    say(f"committed {sent} MiB; logs {logs()} MiB; last answer {code} {reply.get('message', '')}")
    must("node", "start", "store-3")
    say("store-3 is up")
    if until(int(os.environ.get("WAIT", 100)), lambda: put(1, 1)[0] == 200, 2):
        return say(f"runs are accepted; logs {logs()} MiB")
    print(by("status").stdout)
    fail(f"every node is up and has caught up, the logs still take {logs()} MiB, and a run gets: {put(1, 1)[1].get('message')}")
run(main)
PY
