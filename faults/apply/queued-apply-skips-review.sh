#!/usr/bin/env bash
# A --dry-runs-only tenant is denied every apply. Here red's own `apply` is queued at a full worker when the operator sets the limit.
# When its turn comes, the worker takes "accepted under the limit" to mean "the operator's apply", and red's unreviewed change lands.
. "$(dirname "$0")/../lib.sh"
. "$LIB/tenants.sh"
. "$LIB/gate.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers 1 --slots 1
tenant red --allow-apply
must as red "$BY" run --dry-run --id draft -- sh -c 'echo unreviewed > change'
must as red "$BY" run --detach --id busy -- sh -c "$(gate)"
await 60 at_gate
[ -z "${CONTROL:-}" ] || must by tenant set red --dry-runs-only
as red timeout 60 "$BY" apply draft --id own-apply --check true >apply.log 2>&1 &
is_queued() { by runs --live | grep -q '^own-apply .*queued'; }
[ -n "${CONTROL:-}" ] || await 40 is_queued
must by tenant set red --dry-runs-only
by cat change >/dev/null 2>&1 && { echo "SETUP FAILED: it landed before the limit"; exit 2; }
sleep 3 # the fault needs a worker that has heard of the limit
open_gate
wait; cat apply.log
! by cat change 2>/dev/null || fail "red's own apply landed seconds after red was limited to dry runs"
