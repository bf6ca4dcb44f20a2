#!/bin/bash
# With every worker down, `run` should give up after the client's 30 s of patience, and say "no worker is up".
# A client that knows two gateways, as the manual advises, waits for ever and says nothing.
# Breaks: docs/api.md ("gives up after `Patience`, which is 30 s by default").
# Cause (read): client/retry.go do forgets its failures if the gateway answered a probe during the try. Probes need only the leader,
# and are sent only when there are two gateways or more, so any failure that takes over a second starts the patience afresh.
# Needs root, `unshare`, `setpriv` and `nft`.
# Repeats: 3 of 3. CONTROL=1 gives the client one gateway's address.
. "$(dirname "$0")/../lib.sh"
. "$LIB/hosts.sh"

found --shards 12 --sequencers 10.9.0.1:7100 --stores 10.9.0.1:7200 --gateways 10.9.0.1:7300,10.9.0.1:7310 --workers 10.9.0.1:7400
crash worker-1
must eventually 30 is worker-1 down
gateways=10.9.0.1:7301,10.9.0.1:7311; [ -z "${CONTROL:-}" ] || gateways=10.9.0.1:7301
BRANCHYARD_ADDR=$gateways BRANCHYARD_TOKEN=$(cat "$BRANCHYARD_DIR/admin.token") timeout -s KILL 100 "$BY" run --no-queue -- true
[ $? != 137 ] || fail "the client has not given up after 100 s"
echo ok
