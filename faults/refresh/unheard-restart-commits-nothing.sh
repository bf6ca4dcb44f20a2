#!/usr/bin/env bash
# A helper calls submit_or_restart and is gone before the answer, and the agent exits 0. The call loses, so the branch is a fresh one.
# The run must not end `committed` without the agent's work. CONTROL=1: the rival changes another file.
. "$(dirname "$0")/../lib.sh"
up; land 'echo 0 >shared'
target=shared; [ -z "${CONTROL:-}" ] || target=other
must by run --detach --id rival --reserve $target -- sh -c "echo held; sleep 5; echo rival >>$target"
for _ in $(seq 100); do by logs rival 2>&1 | grep -q held && break; sleep 0.1; done
must by run --id agent -- sh -c 'echo agent >>shared; timeout 1 python3 -c "import branchyard; branchyard.Branch().submit_or_restart()"; exit 0'
by cat shared | grep -q agent || fail "the run committed, and its line is missing: $(by cat shared | xargs)"
