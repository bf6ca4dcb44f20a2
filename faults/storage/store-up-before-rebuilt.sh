#!/bin/bash
# Promised: a store is `up` when all its shards have caught up; only "losing a second disk before the first is rebuilt" is not covered.
# Needs root, for one small tmpfs disk. One sequencer of three lags: its disk is full. A file is committed while store-3 is down.
# store-1 gets a new, empty disk. Should happen: it is `starting` until it has rebuilt, so that once it is `up`, store-2 may be lost.
# Does happen: it takes the lagging sequencer's position for the head. `node start` returns and `status` says `up` with nothing copied.
# When store-2's disk is then replaced too, the acknowledged file is gone from every replica.
# CONTROL=1: the sequencer's disk has room.
. "$(dirname "$0")/../lib.sh"
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$LIB python3 - <<'PY'
from power import *
def new_disk(store):
    must("node", "stop", store, "--kill"); shutil.rmtree(data(store))
    return by("node", "start", store, timeout=15).returncode == 0
def main():
    must("up", "--gateways", "1", "--workers", "1"); must("down")
    small_disk("sequencer-2", 128)
    must("up"); status()
    if not CONTROL: fill_sequencer("sequencer-2")
    for _ in range(10): put(1, 1 << 20)
    must("node", "stop", "store-3", "--kill")
    text = os.urandom(50_000).hex()
    os.mkdir("in"); open("in/precious", "w").write(text)
    say(must("import", "in").strip())
    if not new_disk("store-1"): return say("store-1 does not claim to be rebuilt")
    time.sleep(3); answer = status()
    say(f"store-1 has a new disk, is {nodes['store-1']['state']}, and is {lag(answer, 'store-1')} versions behind")
    if nodes["store-1"]["state"] != "up": return
    new_disk("store-2")
    if os.path.exists(data("sequencer-2") + "/filler"): os.remove(data("sequencer-2") + "/filler")
    by("node", "start", "store-3", timeout=15)
    read = by("cat", "precious", timeout=30)
    if read.stdout == text: return say("the file is there")
    print(by("status").stdout)
    fail(f"every node runs, and the acknowledged file cannot be read: {read.stderr.strip()}")
run(main)
PY
