#!/usr/bin/env bash
# Only a tenant over its quota or share is refused. Other tenants' long runs fill a worker's sandboxes and its overdraft. A tenant that has nothing running, and
# sends one single run, waits for a minute and is then refused as if it were over its share.
# Lane: quiet
# Takes: 100 s
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers 1 --slots 1
for name in a b c quiet; do must by tenant set $name; done
long=100; [ -z "${CONTROL:-}" ] || long=5
for name in a b c; do must by run --detach --tenant $name -- sleep $long; sleep 1; done
call() { curl -s -m 150 -o "$1" -w '%{http_code}' "http://$gateway/branchyard.v1.Branchyard/Run" -H "Authorization: Bearer $(cat "$BRANCHYARD_DIR/admin.token")" -H 'Content-Type: application/json' -d "$2"; }
gateway=$(by status --json | jq -r '.nodes[] | select(.role == "gateway") | .http_address')
(for i in $(seq 3000); do [ -e stop ] && break; call /dev/null '{"spec": {"tenant": "a", "effects": [{"kind": "KIND_COUNTER_ADD", "key": "n", "amount": 1}]}}'; sleep 0.05; done >/dev/null) & busy=$!
code=$(call answer.json '{"spec": {"id": "one", "tenant": "quiet", "command": ["sh", "-c", "echo > f"]}}')
touch stop; wait $busy
[ "$code" != 429 ] || fail "$(jq -r .message answer.json)"
