#!/bin/bash
# Promised: shards spread to a new store by themselves; a follower's trouble makes nothing wait. Needs root, for one small tmpfs disk.
# The disk of ONE sequencer of three is full, and the other two go on committing. The operator adds a store, while commits and reads flow.
# Should happen: the new store's replicas catch up, from the two sequencers that work, and the moves end.
# Does happen: the store asks the full sequencer for the log of those shards for ever. They stay behind and the moves never end, while it says `up`.
# CONTROL=1: that sequencer is dead instead of full.
. "$(dirname "$0")/../lib.sh"
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$LIB python3 - <<'PY'
from power import *
def trouble():
    answer = status()
    replicas = [(shard.get("shard", 0), r) for shard in answer["shards"] for r in shard["replicas"]]
    if sum(r["node"] == "store-4" for _, r in replicas) < 8: return ["few shards have moved"] + [f"shard {n} on {r['node']}: {r['state']}, {r['lag']} behind" for n, r in replicas if r["state"] != "serving"]
    return [f"shard {n} on {r['node']}: {r['state']}, {r['lag']} behind" for n, r in replicas if r["state"] != "serving" or r["lag"] > 500]
def main():
    must("up", "--gateways", "1", "--workers", "1"); must("down")
    small_disk("sequencer-2", 128)
    must("up"); status()
    acknowledged = load()
    time.sleep(2)
    if CONTROL: must("node", "stop", "sequencer-2", "--kill")
    else: fill_sequencer("sequencer-2")
    time.sleep(5)
    must("node", "add", "store")
    say("added store-4")
    if until(60, lambda: not trouble(), 1): return say("the shards have moved")
    print(by("status").stdout)
    fail(f"after 60 s and {len(acknowledged)} commits, store-4 is {nodes['store-4']['state']}, and: " + "; ".join(trouble()))
run(main)
PY
