#!/usr/bin/env bash
# The operator applies the changes of a tenant that may only make dry runs, and the worker dies during the check.
# The run starts again elsewhere, and must still count as reviewed. CONTROL=1: no worker dies.
. "$(dirname "$0")/../lib.sh"
. "$LIB/gate.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers 2
must by tenant set red --dry-runs-only --allow-apply
must by run --tenant red --dry-run --id draft -- sh -c 'echo reviewed >change'
must by apply draft --tenant red --detach --id landing --check "$(gate)"
await 60 at_gate
worker=$(by runs --json | jq -r '.live[0].worker')
[ -n "${CONTROL:-}" ] || kill -KILL "$(by status --json | jq --arg n "$worker" '.nodes[] | select(.name == $n) | .pid')" || exit 2
open_gate
timeout 120 "$BY" receipt landing --wait --json >receipt.json
[ "$(jq -r .outcome receipt.json)" = committed ] || fail "$(jq -c '{outcome, reason, detail}' receipt.json)"
