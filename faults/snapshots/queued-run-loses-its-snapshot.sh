#!/bin/bash
# Under `retain 1`, a run from a snapshot waits in a paused campaign while others commit. It must still land the snapshot's work,
# and the history must be freed once it has. With CASE=restored it waits in a cluster that was restored from a backup.
# Breaks: docs/campaigns.md, "`retain` passes the time at which it was queued: is kept".
# CONTROL=1 retains everything.
# Other cases: restored
. "$(dirname "$0")/../lib.sh"
up
echo '{"id": "gate", "command": ["sleep", "600"]}' >lines
must by campaign start tries lines --parallel 1
must by campaign pause tries
for n in $(seq 12); do land "echo $n >before"; done # so that a restored cluster has fewer versions
snapshot=$(by run --dry-run -- sh -c 'echo work >work; branchyard snapshot' 2>/dev/null) || exit 2
echo '{"id": "try", "command": ["true"]}' >lines
must by campaign start tries lines --from "$snapshot"
by kill gate >/dev/null 2>&1
[ -n "${CONTROL:-}" ] || must by retain 1
if [ "${CASE:-}" = restored ]; then
	must by backup saved.tar.zst
	export BRANCHYARD_DIR=$T/cluster2
	up
	must by restore saved.tar.zst
fi
must by node stop --kill gateway-1
must by node start gateway-1
for n in 1 2 3 4 5; do land "echo $n >other; sleep 1"; done # the horizon moves once a second
must by campaign resume tries
timeout 60 "$BY" campaign wait tries
[ "$(by cat work)" = work ] || fail "the snapshot's work did not land: $(by receipt try 2>&1)"
[ -z "${CONTROL:-}" ] || exit 0
held=$(by status --json | jq -r .head)
for _ in $(seq 90); do
	land 'echo more >>other; sleep 1'
	by cat --at "$held" other >/dev/null 2>&1 || { echo ok; exit 0; }
done
fail "version $held is still kept"
