#!/bin/bash
# Promised: damaged files on one replica. Needs root, e2fsprogs and one loop device.
# One 4 KiB block in one store's rows gives EIO when it is read: a bad sector, or flipped bits on a file system with checksums.
# Should happen: the store sets its rows aside and rebuilds, as it does when the same block reads back wrong. At the least it is not `up`, or `verify` fails.
# Does happen: it never heals. It stays `up`, and `verify` says "ok" and exits 0, so neither of the manual's alerts fires.
# CONTROL=1: the block can be read, and has wrong bytes.
. "$(dirname "$0")/../lib.sh"
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$LIB python3 - <<'PY'
from power import *
import glob
def main():
    must("up", "--gateways", "1", "--workers", "1"); status()
    for d in range(200):
        os.makedirs(f"in/d{d}")
        for f in range(50): open(f"in/d{d}/f{f}", "w").write(os.urandom(200).hex())
    must("import", "in"); time.sleep(1)
    must("node", "stop", "store-1")
    rows = max(glob.glob(data("store-1") + "/store/rows/*.sst"), key=os.path.getsize)
    block = os.path.getsize(rows) // 4096 // 3
    if CONTROL:
        with open(rows, "r+b") as file: file.seek(block * 4096); file.write(b"?" * 4096)
    bad_sector("store-1", None if CONTROL else os.path.relpath(rows, data("store-1")), block)
    by("node", "start", "store-1", timeout=20)
    for _ in range(45): put(1, 1); time.sleep(1)  # past its first scrubs
    verify = by("verify", timeout=60); status()
    state = nodes["store-1"]["state"]
    say(f"store-1 is {state}; verify exits {verify.returncode}: {verify.stdout.strip()}")
    if verify.returncode == 0 and "not compared" not in verify.stdout: return say("it has healed")
    if state != "up" or verify.returncode: return say("the damage is reported")
    fail("the store has not healed its unreadable rows, yet it is up and verify passes")
run(main)
PY
