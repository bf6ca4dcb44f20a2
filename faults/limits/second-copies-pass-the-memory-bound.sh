#!/usr/bin/env bash
# One gateway has 256 MiB, and the other much more. A tenant starts detached runs with 4 MB of input each through the large one, which
# gives the small one a second copy of every request. That one must turn away what it has no room for.
# Breaks: L8 (the limits at a gateway).
# Cause: gateway/standby.go counted a copy, but took it whether or not it fitted.
# Lane: quiet
. "$(dirname "$0")/../lib.sh"
. "$LIB/box.sh"
must by up --sequencers 1 --stores 1 --gateways 2 --workers 1
boxed 256 gateway-2
kept() { curl -s --noproxy '*' "http://$(address_of "$1")/metrics" | awk '/^branchyard_gateway_runs_kept / { print $2 }'; }
head -c 4000000 /dev/urandom >input
large=$(address_of gateway-1) token=$(cat "$BRANCHYARD_DIR/admin.token")
for _ in $(seq 12); do BRANCHYARD_ADDR=$large BRANCHYARD_TOKEN=$token must by run --detach --stdin -- sleep 600 <input; done
[ "$(kept gateway-1)" = 12 ] || { echo "SETUP FAILED: the large gateway keeps $(kept gateway-1) requests"; exit 2; }
copies=$(kept gateway-2)
must by kill --tenant default
[ "$copies" -gt 0 ] || fail "the small gateway took no copy"
[ $((copies * 4)) -le $((256 / 8)) ] || fail "the small gateway holds $copies copies, which is more than all of its room for requests"
