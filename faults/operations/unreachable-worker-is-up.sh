#!/bin/bash
# A worker that no gateway reaches can be given no run, so it should be `stalled` until one does. The gateways should stay `up`.
# Needs root, `unshare`, `setpriv` and `nft`.
. "$(dirname "$0")/../lib.sh"
. "$LIB/hosts.sh"

found --shards 12 --sequencers 10.9.0.1:7100 --stores 10.9.0.1:7200 --gateways 10.9.0.1:7300,10.9.0.1:7310 --workers 10.9.0.1:7400
block gateway-1 worker-1; block gateway-2 worker-1
eventually 60 is worker-1 stalled || fail "no gateway reaches the worker, and it is $(field worker-1 state)"
eventually 30 count_up 4 || fail "other nodes are blamed too: $(by status)"
heal
eventually 60 count_up 5 || fail "the worker is still $(field worker-1 state) after the cut"
echo ok
