#!/usr/bin/env bash
# One thread makes files with typed writes, while another opens the same names with O_CREAT and no O_EXCL. No open may fail.
# CONTROL=1: the typed writes come first.
. "$(dirname "$0")/../lib.sh"
up
by run --dry-run -e "CONTROL=${CONTROL:-}" -- python3 -c '
import branchyard, os
branch, (turns, go), (dones, done) = branchyard.Branch(), os.pipe(), os.pipe()
names = [f"{n // 100}/{n}" for n in range(2000)]
if os.fork() == 0:
    for name in names:
        os.read(turns, 1); branch.write(name, "typed"); os.write(done, b".")
    os._exit(0)
for n, name in enumerate(names):
    os.makedirs(os.path.dirname(name), exist_ok=True); os.path.exists(name)
    os.write(go, b".")
    if os.environ["CONTROL"]: os.read(dones, 1)
    for _ in range(n % 200 * 20): pass
    os.close(os.open(name, os.O_CREAT | os.O_WRONLY))
    if not os.environ["CONTROL"]: os.read(dones, 1)
' >run.log 2>&1 || fail "$(grep Error run.log || cat run.log)"
