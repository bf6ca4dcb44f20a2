#!/bin/bash
# The operator may start from any tenant's snapshot, and `run --queue --from` does. `campaign start --from` must do so too, or be refused.
# It is accepted as the tenant default's, and every run ends `cannot_start`, which uses up the lines' ids.
# Breaks: N5 (its tenant and the operator start from it); docs/snapshots.md, "`campaign start` also take[s] `--from`".
# Cause (read): gateway/campaigns.go, StartCampaign, does not look up the snapshot's tenant, as a single run's admission does.
# Repeats: 3 of 3. CONTROL=1 queues the run by itself.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
up
must by tenant set red
snapshot=$(by run --tenant red --dry-run -- sh -c 'echo work > file; branchyard snapshot' | grep '^snap-') || exit 2
echo '{"id": "finish", "command": ["true"]}' >runs.jsonl
if [ -z "${CONTROL:-}" ]; then
	by campaign start finishing runs.jsonl --from "$snapshot" || exit 0
else
	must by run --queue --id finish --from "$snapshot" -- true
fi
for _ in $(seq 100); do
	by receipt finish 2>&1 | grep -E 'committed|aborted|killed' && break
	sleep 0.3
done
[ "$(by cat file)" = work ] || fail "the campaign was accepted, and its run did not land"
