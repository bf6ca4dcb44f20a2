#!/bin/bash
# No commit of a paused tenant lands, so the operator can stop it and then undo its work. But each `campaign pause` or `resume` that it sends,
# even about a campaign that is done, is a commit that no pause, quota or share holds back. Under `retain` it thereby moves the horizon:
# its own damage can no longer be reverted, and the old content is gone for good.
# Breaks: R15, F7 (docs/tenants.md), U10.
# Cause: internal/gateway/campaigns.go, ControlCampaign (read), checks neither the pause nor the quotas; queue/calls.go, apply, stores a change even if
# nothing has changed; sequencer/ledger/commit.go, submit, exempts it; and `retain` counts those versions. `retry` is let through likewise.
# Repeats: 3 of 3. CONTROL=1 has the paused tenant send as many ordinary runs instead.
. "$(dirname "$0")/../lib.sh"
. "$LIB/queue.sh"
up
must by retain 300
must by tenant set red
token=$(by tenant token red) address=$(node_field gateway-1 http_address)
red() { BRANCHYARD_ADDR=$address BRANCHYARD_TOKEN=$token "$BY" "$@"; }
land 'echo precious > file'
echo '{"id": "damage", "command": ["rm", "file"]}' >runs.jsonl
must red campaign start work runs.jsonl; must red campaign wait work
must by tenant pause red; must by kill --tenant red
before=$(by status --json | field head)
call=ControlCampaign body='{"name": "work", "action": "ACTION_PAUSE"}'
[ -z "${CONTROL:-}" ] || call=QueueRun body='{"command": ["true"]}'
for _ in $(seq 700); do
	curl -s --noproxy '*' -o /dev/null -H "Authorization: Bearer $token" -H 'Content-Type: application/json' -d "$body" "http://$address/branchyard.v1.Branchyard/$call"
done
after=$(by status --json | field head)
is_gone() { ! by diff damage >/dev/null 2>&1; }
[ $((after - before)) -lt 300 ] || within 60 is_gone
by revert damage >revert.log 2>&1 || fail "the paused tenant moved the head from $before to $after, and now: $(cat revert.log)"
echo ok
