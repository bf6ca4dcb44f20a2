#!/usr/bin/env bash
# Making a tenant takes no mailbox from anyone. A live run has sent the first message to its own "newco/inbox", the leader changes,
# and the tenant newco is made. Until that run commits, its tenant's other runs send to newco. CONTROL=1: the leader stays.
. "$(dirname "$0")/../lib.sh"
up; must by tenant set red
branch=$(by branch open --tenant red) || exit 2
must by branch exec "$branch" -- branchyard message send newco/inbox first
[ -n "${CONTROL:-}" ] || { must by node stop sequencer-1; must by node start sequencer-1; }
must by tenant set newco
must by run --tenant red -- branchyard message send newco/inbox second
! by run --tenant newco -- branchyard message receive newco/inbox || fail "the new tenant got a message that red sent to its own mailbox"
