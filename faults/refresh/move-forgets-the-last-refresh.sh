#!/bin/bash
# A refresh that drops a long edit says that `refresh --last PATH` prints it, and that is the only copy. After the branch has
# moved, that command fails, `refresh --last` prints nothing, and the notice says only that processes were lost.
# Breaks: N10, a moved branch "loses its processes" and names whatever else; docs/agents.md, the change is "printed".
# Cause (read): save in internal/worker/lifecycle/snapshot.go stores deliveries.pending, and not deliveries.last.
# Repeats: 3 of 3. CONTROL=1 leaves out the SIGTERM.
. "$(dirname "$0")/../lib.sh"
. "$LIB/branches.sh"
up_with_two_workers
land 'echo first >parser'
id=$(by branch open) || exit 2
must inside "$id" 'seq -f "my line %g" 2000 >>parser'
land 'echo rival >parser'
by branch refresh "$id" || exit 2
[ -n "${CONTROL:-}" ] || must stop_worker_of "$id"
by branch refresh "$id" --last parser >edit
grep -q 'my line 2000' edit || fail "the dropped edit can no longer be had"
