#!/usr/bin/env bash
# A large gateway keeps the requests of six detached runs, and the only other has room for copies of four. The large one is restarted
# in good order, and later the runs' worker dies. All six should start again. Two end `killed` (worker_lost).
# Breaks: docs/ledger.md, "A run that loses its worker starts again" and "One that is stopped or removed hands its requests over first".
# Cause (read): gateway/standby.go, takeOver, refuses even a request's last copy, and gateway.go exits whatever handOverAll reports.
# Repeats: 3 of 3. CONTROL=1 leaves out the gateway's restart.
HERE=$(cd "$(dirname "$0")" && pwd)
. "$(dirname "$0")/../lib.sh"
. "$HERE/box.sh"
must by up --sequencers 1 --stores 1 --gateways 2 --workers 1
boxed 256 gateway-2
head -c 4000000 /dev/urandom >input
large=$(address_of gateway-1) token=$(cat "$BRANCHYARD_DIR/admin.token")
for id in run-{1..6}; do
	BRANCHYARD_ADDR=$large BRANCHYARD_TOKEN=$token must by run --id "$id" --detach --stdin -- sleep 600 <input
done
[ -n "${CONTROL:-}" ] || { must by node stop gateway-1; must by node start gateway-1; }
must by node stop --kill worker-1
must by node start worker-1
undecided() { by runs --live --json | jq -e 'any(.live[]?; .state == "restarting" or (.lost_worker // "") == "")' >/dev/null; }
deadline=$((SECONDS + 100))
while undecided && [ $SECONDS -lt $deadline ]; do sleep 0.2; done
restarted=$(by runs --live --json | jq '.live | length')
must by kill --tenant default
[ "$restarted" = 6 ] || fail "only $restarted of 6 runs started again"
