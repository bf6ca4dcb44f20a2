#!/usr/bin/env bash
# A run that loses its worker starts again on another, even if its client has gone. After an orderly restart of the gateways, one at a time, none has the
# request of a detached run any more. When its worker then dies it ends `killed` (`worker_lost`), with the other worker and both gateways up and idle.
# The manual excuses gateways that are "lost". These were not: the fault is that an orderly stop hands nothing over.
. "$(dirname "$0")/../lib.sh"
. "$LIB/gate.sh"
must by up --sequencers 1 --stores 1 --gateways 2 --workers 2
must by run --detach --id long -- sh -c "$(gate); echo done > f"
[ -n "${CONTROL:-}" ] || for name in gateway-1 gateway-2; do must by node stop $name; must by node start $name; done
sleep 3
worker=$(by runs --json | jq -r '.live[0].worker')
kill -KILL "$(by status --json | jq --arg n "$worker" '.nodes[] | select(.name == $n) | .pid')" || exit 2
open_gate
timeout 120 "$BY" receipt long --wait --json >receipt.json
[ "$(jq -r .outcome receipt.json)" = committed ] || fail "$(jq -c '{outcome, reason, detail}' receipt.json)"
