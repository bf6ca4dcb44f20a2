#!/bin/bash
# A tenant that is paused, or over --max-bytes, has new runs refused. `campaign retry` is not refused, and `cancel` gives each new run a receipt that
# is kept for good and charged to nobody. So such a tenant can go on filling the stores, by a campaign's size with every two calls.
# Breaks: F7, F6, R12 (docs/tenants.md, "`tenant pause` refuses new runs"; `campaign start` and `run --queue` exit 4 here).
# Cause: internal/gateway/campaigns.go, ControlCampaign (read), does not call checkQueueing for a retry, and ledger/accept.go, admit, exempts the endings.
# Repeats: 3 of 3. CONTROL=1 queues the runs again with `campaign start` instead.
. "$(dirname "$0")/../lib.sh"
. "$LIB/queue.sh"
up
must by tenant set red
token=$(by tenant token red) address=$(node_field gateway-1 http_address)
red() { BRANCHYARD_ADDR=$address BRANCHYARD_TOKEN=$token "$BY" "$@"; }
seq 5000 | sed 's/.*/{"id": "task-&", "command": ["sleep", "200"]}/' >runs.jsonl
must red campaign start work runs.jsonl --parallel 1
must by tenant set red --max-bytes 1; must by tenant pause red; must by kill --tenant red
for round in 1 2 3 4; do
	if [ -n "${CONTROL:-}" ]; then sed "s/task-/again-$round-/" runs.jsonl | red campaign start work -; else red campaign retry work; fi >/dev/null 2>&1 ||
		{ echo "ok: refused"; exit 0; }
	must red campaign cancel work
done
has_receipt() { by receipt --json task-5000.retry4 2>/dev/null | grep -q '"outcome"'; }
! within 30 has_receipt || fail "a tenant that is paused and over --max-bytes has had 20,000 new runs accepted, each with a stored receipt"
echo ok
