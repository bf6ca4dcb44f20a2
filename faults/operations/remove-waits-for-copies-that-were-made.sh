#!/bin/bash
# Two gateways of the same size both keep the requests of some detached runs, which use up their tenant's room for copies.
# `node remove` of one should end at once, since the other has every request. It waited until the runs had ended.
# Breaks: docs/operations.md, "Changing the cluster": a gateway "hands over the requests that it keeps".
# Cause (read): gateway/standby.go, takeOver, asked for room even for a request that it had.
# CONTROL=1 gives the runs less input.
# Lane: quiet
. "$(dirname "$0")/../lib.sh"
. "$LIB/box.sh"
must by up --sequencers 1 --stores 1 --gateways 2 --workers 1
boxed 256 gateway-1
boxed 256 gateway-2
size=4000000; [ -z "${CONTROL:-}" ] || size=4000
head -c $size /dev/urandom >input
first=$(address_of gateway-1) token=$(cat "$BRANCHYARD_DIR/admin.token")
for _ in 1 2 3 4; do BRANCHYARD_ADDR=$first BRANCHYARD_TOKEN=$token must by run --detach --stdin -- sleep 600 <input; done
# In a local cluster `node remove` stops the gateway itself, so these are the calls that it makes in any other.
configure() {
	curl -sS --noproxy '*' --fail-with-body -H "Authorization: Bearer $token" -H 'Content-Type: application/json' \
		-d "{\"$1\": \"gateway-1\"}" "http://$(address_of gateway-2)/branchyard.v1.Branchyard/Configure"
}
must configure drainNode
deadline=$((SECONDS + 40))
until configure removeNode >reply 2>&1; removed=$?; [ $removed = 0 ] || [ $SECONDS -gt $deadline ]; do sleep 0.2; done
must by kill --tenant default
[ $removed = 0 ] || fail "the gateway was not removed: $(cat reply)"
