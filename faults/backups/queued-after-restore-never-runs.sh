#!/bin/bash
# A run that `run --queue` has accepted gets a receipt. After a restore, queueing an id again whose run had failed before the backup
# prints the id and exits 0, but nothing is stored: the run never starts, and `receipt` says that there is no such run.
# Breaks: U1, R1 (PROMISES.md#3, "A queued run is accepted once it is stored. From then on it gets its one receipt").
# Cause: internal/gateway/queue/add.go, addSingles (read). A backup has the single runs' campaign with its ended ids, but no receipts.
# QueueRun finds no receipt, NewPlan drops the id as one that the campaign has, and `len(plan.Lines) == 0` returns nil.
# An ordinary run with that id that is moved to the queue in a burst takes the same path.
# Repeats: 3 of 3. CONTROL=1 leaves out the reuse of the id.
. "$(dirname "$0")/../lib.sh"
. "$LIB/queue.sh"
up
must by run --queue --id long -- sleep 200
must by run --queue --id fix -- sh -c 'test -e input && echo done > output'
by receipt --wait fix >/dev/null 2>&1 # it fails, for want of its input
must by backup saved.tar.zst
must by down

export BRANCHYARD_DIR=$T/cluster-new
up
must by restore saved.tar.zst
land 'echo 1 > input'
id=fix; [ -z "${CONTROL:-}" ] || id=fix-2
by receipt $id >/dev/null 2>receipt.err
grep -q 'no run' receipt.err || { echo "the restored cluster knows the id: $(cat receipt.err)"; exit 0; }
by run --queue --id $id -- sh -c 'test -e input && echo done > output' || { echo "it was not accepted"; exit 0; }
has_receipt() { by receipt --json $id 2>receipt.err | grep -q '"outcome"'; }
within 20 has_receipt || fail "run --queue accepted $id, and 20 s later: $(cat receipt.err)"
echo ok
