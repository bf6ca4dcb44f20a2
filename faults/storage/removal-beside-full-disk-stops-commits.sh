#!/bin/bash
# Promised: ("a removal is refused if it would leave no running majority, and waits until a majority of those that stay has caught up"; nodes are removed
# while commits flow). Needs root, for one small tmpfs disk. The disk of sequencer-2 is full, and the other two commit. The operator removes one of those two.
# Should happen: the removal is refused, or waits outside the log, and commits go on.
# Does happen: it is logged, since the full sequencer answers heartbeats and is under 256 entries behind. From then on nothing commits and the head
# cannot be read. Interrupting the command does not undo it.
# CONTROL=1: sequencer-2 is dead instead of full.
. "$(dirname "$0")/../lib.sh"
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$LIB python3 - <<'PY'
from power import *
def main():
    must("up", "--gateways", "1", "--workers", "1"); must("down")
    small_disk("sequencer-2", 128)
    must("up"); status()
    if leader() == "sequencer-2": must("node", "stop", "sequencer-2"); must("node", "start", "sequencer-2")  # so that it fills as a follower
    if CONTROL: must("node", "stop", "sequencer-2", "--kill")
    else: fill_sequencer("sequencer-2")
    time.sleep(5)
    for _ in range(10):
        if put(1, 1 << 20)[0] != 200: setup_failed("two sequencers do not commit")
    leaver = "sequencer-3" if leader() == "sequencer-1" else "sequencer-1"
    removal = by("node", "remove", leaver, timeout=10)
    say(f"node remove {leaver}: exit {removal.returncode}: {removal.stderr.strip()}")
    if until(30, lambda: put(1, 1, timeout=5)[0] == 200): return say("commits go on")
    print(by("status").stdout)
    fail("30 s after the command was given up, nothing commits, with two sound sequencers running")
run(main)
PY
