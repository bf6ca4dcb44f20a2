#!/bin/bash
# A detached run has 15 MB of input, and the link between the gateways carries 50 Mbit/s. Its second copy should cross once,
# and its gateway should then be removable. The copy was sent again for as long as the run lived, and filled the link.
# Cause: gateway/secondcopy.go giveCopy gave each copy a second, though it was still arriving.
# Needs root, `unshare`, `setpriv` and `tc`. CONTROL=1 gives the run 15 kB.
. "$(dirname "$0")/../lib.sh"
. "$LIB/hosts.sh"

must ip link set lo mtu 1500
found --shards 12 --sequencers 10.9.0.1:7100 --stores 10.9.0.1:7200 --gateways 10.9.0.1:7300,10.9.0.1:7310 --workers 10.9.0.1:7400
must tc qdisc add dev lo root handle 1: htb
must tc class add dev lo parent 1: classid 1:1 htb rate 50mbit
must tc filter add dev lo parent 1: protocol ip u32 match ip dport "${PORT[gateway-2]}" 0xffff flowid 1:1
size=15MB; [ -z "${CONTROL:-}" ] || size=15kB
head -c $size /dev/urandom >input
# shellcheck disable=SC2016 # the agent expands it
must env BRANCHYARD_ADDR=10.9.0.1:7301 BRANCHYARD_TOKEN="$(cat "$BRANCHYARD_DIR/admin.token")" \
	"$BY" run -i --detach --id job -- sh -c '[ $BRANCHYARD_ATTEMPT != 1 ] || sleep 500; cksum >sum' <input
timeout 60 "$BY" node remove gateway-1 ||
	fail "the gateway cannot be removed, and has sent $(tc -s class show dev lo | awk '/Sent/ { print int($2 / 1e6) }') MB to the other"
crash gateway-1 worker-1
serve worker-1
timeout 120 "$BY" receipt --wait job
[ "$(by cat sum)" = "$(cksum <input)" ] || fail "the run did not start again with its input"
echo ok
