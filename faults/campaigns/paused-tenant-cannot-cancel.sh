#!/bin/bash
# A paused tenant can still stop its own work. Its `kill --tenant` (or with CASE=cancel, `campaign cancel`) is now refused for as long as the
# pause lasts, so the runs that it wanted stopped start and land when the operator resumes it. by-0.4 cancels them at once.
# Breaks: U8, U5, and docs/tenants.md#queued-runs: `kill --tenant` "gives it a `killed` receipt without starting it, even if the tenant is paused".
# Cause: queue/control.go, checkOrder (read), refuses every order. A cancel cannot be repeated to make versions, since a paused tenant
# can queue and retry nothing. A regression of 890d3d86.
# Repeats: 3 of 3. CONTROL=1 uses the operator's token.
. "$(dirname "$0")/../lib.sh"
. "$LIB/queue.sh"
. "$LIB/gate.sh"
up
must by tenant set red
token=$(by tenant token red 2>/dev/null)
[ -z "${CONTROL:-}" ] || token=$(cat "$BRANCHYARD_DIR/admin.token")
printf '%s\n' '{"id": "first", "command": ["sh", "-c", "'"$(gate)"'"]}' '{"id": "second", "command": ["touch", "unwanted"]}' >runs.jsonl
must by campaign start mistake runs.jsonl --tenant red --parallel 1
must by tenant pause red
if [ "${CASE:-}" = cancel ]; then stop=(campaign cancel mistake); else stop=(kill); fi
BRANCHYARD_ADDR=$(node_field gateway-1 http_address) BRANCHYARD_TOKEN=$token timeout 15 "$BY" "${stop[@]}" --tenant red
status=$?
must by tenant resume red
open_gate
timeout 60 "$BY" campaign wait mistake --tenant red >/dev/null 2>&1
outcome=$(by receipt second --json | field outcome)
[ "$outcome" = killed ] || fail "the tenant's ${stop[*]} exited $status, and its queued run is $outcome"
echo ok
