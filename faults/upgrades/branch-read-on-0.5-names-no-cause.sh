#!/usr/bin/env bash
# An open branch is on a worker of 0.5, which lacks `branch read` and `branch write`. Should: a new gateway says so, and the file stays.
. "$(dirname "$0")/../lib.sh"
must "${BY_05:?set BY_05 to the binary of 0.5}" up --sequencers 1 --stores 1 --gateways 1 --workers 1
land 'echo 1 >f'
must by node stop gateway-1; must by node start gateway-1
id=$(by branch open) || exit 2
for verb in read write; do
	! echo 2 | by branch $verb "$id" f >said 2>&1 && grep 'release 0.5' said || fail "$verb said: $(cat said)"
done
[ "$(by branch exec "$id" -- cat f)" = 1 ] || fail "the file has changed"
