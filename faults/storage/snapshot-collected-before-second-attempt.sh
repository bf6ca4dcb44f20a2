#!/bin/bash
# A run starts from a snapshot, and while it works `retain` passes the version at which the snapshot was stored. It then loses one conflict.
# Should happen: its next attempt starts from the snapshot again, and the snapshot's work lands.
# Does happen: it ends `aborted` (`cannot_start`): "Snapshot ... is older than the history that the cluster retains, so it is gone".
# No changes are kept, so the snapshot's work and the run's own are both lost for good.
# Breaks: docs/snapshots.md: "A run that has started from it keeps what it needs", and "After a conflict over the run's own reads, the
# next attempt starts from the snapshot again". O9: versions in use stay.
# Cause (read): worker/lifecycle/restore.go, `resume`, pins the snapshot's version only if its reads are stale or it has a git
# repository. Any other run starts at the head, and the leader keeps history only back to its fork. Every later session loads the
# snapshot anew: after a conflict, a lost worker (CASE=worker) or an interruption.
# Repeats: 3 of 3. CONTROL=1 leaves out `retain`.
# Takes: 60 s
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers 2
land 'echo 1 > shared'
[ "${CONTROL:-}" = 1 ] || must by retain 50
others() { for _ in $(seq "$1"); do must by counter add ticks 1; done; }

must by branch open --id first
must by branch exec first -- sh -c 'echo hours of work > report'
snapshot=$(by branch snapshot first) || exit 2
by kill first >/dev/null 2>&1
must by run --id witness -- echo printed
others 20 # the snapshot is well within the 50 versions when the run starts

# The first attempt reads `shared` and works on. A later one finishes at once.
"$BY" run --id second --from "$snapshot" --timeout 3m -- sh -ec \
	'cat report; echo "attempt $BRANCHYARD_ATTEMPT read $(cat shared)"; [ "$BRANCHYARD_ATTEMPT" != 1 ] || sleep 170; cp shared copy' >run.log 2>&1 &
client=$!
await 60 grep -q 'attempt 1 read 1' run.log
others 60
# The stores collect within two passes, if they will. A run that ended just after the snapshot shows when.
for _ in $(seq 50); do by logs witness 2>/dev/null | grep -q printed || break; sleep 1; done
sleep 2 # for the rest of that pass

if [ "${CASE:-}" = worker ]; then
	worker=$(by runs --json | jq -rs '[.. | objects | select(.id? == "second")][0] | .worker // .node')
	must by node stop --kill "$worker"
else
	land 'echo 2 > shared'
fi
timeout 90 "$BY" receipt second --wait --json >receipt.json
kill $(running $client) 2>/dev/null
jq -c '{outcome, reason, attempts, changes_kept, detail}' receipt.json || exit 2
[ "$(by cat report 2>/dev/null)" = "hours of work" ] || fail "the run had started from the snapshot, and lost it before its second attempt"
echo ok
