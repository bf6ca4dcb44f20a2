#!/bin/bash
# A campaign tries two ways from one snapshot. The first lands, and a backup is taken while the second is queued. In the restored cluster
# the second should end `already_done`, as it does in the old one. It ends `cannot_start`: "Tenant default has no snapshot", which tells
# its owner that the work was lost, though it has landed.
# Breaks: docs/snapshots.md, "Once one of them has committed, the others end `aborted`, reason `already_done`"; docs/campaigns.md.
# Cause (read): a backup has neither a landed family's snapshots (snapshotbackup.go, Export) nor its marker. gateway/queue/backup.go,
#   noteLandedByOthers, looks only at families that a queued run founded, not at the one that it starts from. It was a lead in LEADS.md.
# Repeats: 3 of 3. CONTROL=1 goes on in the old cluster.
. "$(dirname "$0")/../lib.sh"
up
snapshot=$(by run --dry-run -- sh -c 'echo work >work; branchyard snapshot' 2>/dev/null) || exit 2
echo '{"id": "first", "command": ["true"]}' >lines
must by campaign start tries lines --from "$snapshot"
must by campaign wait tries
echo '{"id": "gate", "command": ["sleep", "600"]}' >lines
must by campaign start tries lines --parallel 1
must by campaign pause tries
echo '{"id": "second", "command": ["true"]}' >lines
must by campaign start tries lines --from "$snapshot"
by kill gate >/dev/null 2>&1
must by backup saved.tar.zst
if [ -z "${CONTROL:-}" ]; then
	export BRANCHYARD_DIR=$T/cluster2
	up
	must by restore saved.tar.zst
fi
must by campaign resume tries
timeout 40 "$BY" campaign wait tries
by campaign status tries | grep -q already_done || fail "the second try did not end already_done: $(by receipt second 2>&1)"
echo ok
