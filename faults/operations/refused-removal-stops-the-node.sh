#!/bin/bash
# The operator's shell still has a tenant's token exported, as the first example of docs/tenants.md leaves it. `node remove store-2` is
# refused ("only the operator may configure the cluster"), and so should change nothing. But it has already stopped the store, with no
# drain and no check that its shards have anywhere to go. With two stores, no commit of a large file lands any more.
# Breaks: docs/operations.md, "`node remove NAME`, which drains it first", and "All of these work while commits flow".
# Cause (read): cli/operate/membership.go, drain: a tenant's status lists no nodes, which is taken for "it has never joined". removeNode
#   then stops the node before its first call that needs the operator. openCalledFolder checks the token's cluster, and not its rights.
#   The same: `node remove SEQUENCER` takes the voter out with the folder's credentials and is then refused, also on real machines, and
#   `rotate certificates` (rotate.go, reissue) restarts every local node before it is refused.
# Repeats: 3 of 3. CONTROL=1 uses the operator's token, and is refused because the shards have nowhere to go.
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 2 --gateways 1 --workers 1
must by tenant set red
token=$(by tenant token red) || exit 2
[ -z "${CONTROL:-}" ] || token=$(cat "$BRANCHYARD_DIR/admin.token")
BRANCHYARD_TOKEN=$token timeout 30 "$BY" node remove store-2 && exit 2
by status
timeout 20 "$BY" run -- sh -c 'head -c 1000000 /dev/urandom >large' || fail "the refused removal stopped store-2, and nothing commits"
echo ok
