#!/usr/bin/env bash
# A pool of forked processes uses the Branch that its parent made. Each must get the file that it asked for. CONTROL=1: the pool has one process.
. "$(dirname "$0")/../lib.sh"
up; land 'for n in $(seq 8); do echo $n >$n; done'
by run --timeout 60s -- python3 -c '
import branchyard, multiprocessing, sys
branch = branchyard.Branch()
def right(n): return all(branch.read_text(str(n)) == f"{n}\n" for _ in range(300))
sys.exit(not all(multiprocessing.get_context("fork").Pool(int(sys.argv[1])).map(right, range(1, 9))) or not right(1))
' "$([ -n "${CONTROL:-}" ] && echo 1 || echo 8)" || fail "a process got another's reply"
