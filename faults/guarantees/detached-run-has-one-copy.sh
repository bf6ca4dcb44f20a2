#!/usr/bin/env bash
# A run that loses its worker starts again, even without its client. If its gateway has crashed before, though it came back and 15 s have passed,
# the run is killed beside two idle workers. With CASE=together both are lost at once.
# Breaks: R4, and CHANGELOG.md, which lists "A detached run was killed if its gateway and its worker were lost together" as corrected.
# Cause (read): internal/gateway/standby.go, standBy, line 78, makes a second copy only if the gateway shares the worker's zone.
# Fix: always make the second copy. Or have the worker, which has the request, give it to another gateway when the keeper's incarnation ends.
# Repeats: 4 of 4. CONTROL=1 uses the gateway in the worker's zone.
# Other cases: together
. "$(dirname "$0")/../lib.sh"
. "$LIB/nodes.sh"
must by up --zones 3 --gateways 3 --workers 3
must by node stop worker-2; must by node stop worker-3
gateway="gateway-2"; [ -z "${CONTROL:-}" ] || gateway="gateway-1"
must at "$(node_field $gateway http_address)" run --id job --detach -- sh -c 'echo started; [ $BRANCHYARD_ATTEMPT -gt 1 ] || sleep 200; echo done >result'
must within 20 printed job started
must by node start worker-2; must by node start worker-3
worker=$(node_field worker-1 pid)
kill -9 "$(node_field $gateway pid)"
[ "${CASE:-}" = together ] || { sleep 1; must by node start $gateway; sleep 15; }
kill -9 "$worker"
timeout 120 "$BY" receipt --wait job
has_file result || fail "the run did not start again, though two workers were idle and two gateways never failed"
