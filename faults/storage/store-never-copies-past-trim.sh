#!/bin/bash
# Promised: internal/store/doc.go: if "the log is trimmed past it", a store copies a peer; it is `up` when all its shards have caught up.
# Needs root, for one small tmpfs disk, and 2 GB of disk. The disk of one sequencer of three is full. store-1 is down for a while, and the other two
# sequencers trim their logs past it. Then it starts. Should happen: it copies its shards from its peers.
# Does happen: the full sequencer's "nothing new" resets its count of "trimmed" answers, so it never orders a copy. It is `up`, and stays behind for good,
# however many reads ask it for the head.
# CONTROL=1: that sequencer is dead instead of full.
# Lane: quiet
# Takes: 140 s
. "$(dirname "$0")/../lib.sh"
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$LIB python3 - <<'PY'
from power import *
def main():
    must("up", "--gateways", "1", "--workers", "1"); must("down")
    small_disk("sequencer-2", 128)
    must("up"); status()
    if CONTROL: must("node", "stop", "sequencer-2", "--kill")
    else: fill_sequencer("sequencer-2")
    must("node", "stop", "store-1", "--kill")
    def oldest(name): return min(f for f in os.listdir(data(name) + "/log") if f.startswith("segment"))
    before = {s: oldest(s) for s in ("sequencer-1", "sequencer-3")}
    def trimmed(): return all(int(oldest(s)[8:], 16) > int(first[8:], 16) + 1 for s, first in before.items())
    for _ in range(180): put(4, 1 << 20); time.sleep(0.05)
    def nudge(): put(1, 1 << 19); return trimmed()
    if not until(160, nudge, 0.2): setup_failed("the logs were not trimmed")
    say("the logs are trimmed")
    load(2)
    by("node", "start", "store-1", timeout=40)
    if until(40, lambda: lag(status(), "store-1") < 150 and nodes["store-1"]["state"] == "up", 1): return say("store-1 has caught up")
    answer = status()
    fail(f"store-1 is {nodes['store-1']['state']}, and is {lag(answer, 'store-1')} versions behind a head of {answer['head']}")
run(main)
PY
