#!/usr/bin/env bash
# A large gateway keeps the requests of six detached runs, and the only other has room for copies of four. The large one is restarted
# in good order, and later the runs' worker dies. All six should start again. Two ended `killed` (worker_lost).
# With `full` there are twelve, which the other cannot hold. The gateway must stay until it is rid of them, and the worker dies meanwhile.
# Breaks: docs/guarantees.md, "A run that loses its worker starts again", and docs/operations.md: a gateway "hands over the requests that it keeps".
# Cause: gateway/standby.go, takeOver, refused even a request's last copy, and gateway.go exited whatever handOverAll reported.
# CONTROL=1 leaves out the gateway's restart.
# Other cases: full
# Lane: quiet
. "$(dirname "$0")/../lib.sh"
. "$LIB/box.sh"
must by up --sequencers 1 --stores 1 --gateways 2 --workers 1
boxed 256 gateway-2
head -c 4000000 /dev/urandom >input
large=$(address_of gateway-1) token=$(cat "$BRANCHYARD_DIR/admin.token")
runs=6; [ "${CASE:-}" != full ] || runs=12
for i in $(seq $runs); do
	BRANCHYARD_ADDR=$large BRANCHYARD_TOKEN=$token must by run --id "run-$i" --detach --stdin -- sleep 600 <input
done
if [ -n "${CONTROL:-}" ]; then
	:
elif [ "${CASE:-}" = full ]; then
	by node stop gateway-1 &
	stopping=$!
	while kill -0 $stopping 2>/dev/null && ! grep -rqs --include='gateway-1*.log' 'waiting to stop' "$BRANCHYARD_DIR"; do sleep 0.2; done
else
	must by node stop gateway-1
	must by node start gateway-1
fi
must by node stop --kill worker-1
must by node start worker-1
undecided() { by runs --live --json | jq -e 'any(.live[]?; .state == "restarting" or (.lost_worker // "") == "")' >/dev/null; }
deadline=$((SECONDS + 100))
while undecided && [ $SECONDS -lt $deadline ]; do sleep 0.2; done
restarted=$(by runs --live --json | jq '.live | length')
must by kill --tenant default
[ "$restarted" = $runs ] || fail "only $restarted of $runs runs started again"
[ -z "${stopping:-}" ] || wait "$stopping" || fail "the gateway did not stop once the runs had ended"
