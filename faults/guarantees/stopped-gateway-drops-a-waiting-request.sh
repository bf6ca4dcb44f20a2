#!/usr/bin/env bash
# A gateway is stopped in order while a caller waits there, who never sends again. Its run must still start again when its worker crashes.
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 1 --gateways 2 --workers 1
# shellcheck disable=SC2016 # the agent expands it
curl -s -o /dev/null -m 120 -H "Authorization: Bearer $(cat "$BRANCHYARD_DIR/admin.token")" -H 'Content-Type: application/json' \
	"http://$(node_field gateway-1 http_address)/branchyard.v1.Branchyard/Run" \
	-d '{"spec":{"id":"job","command":["sh","-c","[ $BRANCHYARD_ATTEMPT != 1 ] || sleep 300; touch f"]}}' &
until by runs --live | grep -q job; do [ $SECONDS -lt 120 ] || exit 2; sleep 0.2; done
must by node stop gateway-1; wait
must kill -9 "$(node_field worker-1 pid)"
must by node stop worker-1; must by node start worker-1
receipt=$(timeout 90 "$BY" receipt --wait --json job)
[ "$(jq -r .outcome <<<"$receipt")" = committed ] || fail "the run was not started again: $(jq -c '{reason, detail}' <<<"$receipt")"
