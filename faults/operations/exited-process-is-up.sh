#!/bin/bash
# No node may show as `up` once its process has exited, whatever its role, and whether it was told to stop or killed.
# Needs root, `unshare`, `setpriv` and `nft`.
. "$(dirname "$0")/../lib.sh"
. "$LIB/hosts.sh"

found --shards 12 --sequencers 10.9.0.1:7100,10.9.0.2:7110,10.9.0.3:7120 --stores 10.9.0.1:7200 \
	--gateways 10.9.0.1:7300,10.9.0.1:7310 --workers 10.9.0.1:7400
for name in worker-1 store-1 gateway-1 sequencer-1; do
	for end in term crash; do
		$end $name
		! is $name up || fail "$name is up after a $end"
		serve $name
		must eventually 60 count_up 7
	done
done
echo ok
