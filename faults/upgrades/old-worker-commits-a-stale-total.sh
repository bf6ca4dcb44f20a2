#!/bin/bash
# In the middle of the upgrade to 0.5, an agent on a new worker runs `git diff HEAD~1` and takes a snapshot. A file changes. A run from
# the snapshot gets a worker of 0.4, refreshes and commits. Once the upgrade is complete, `verify` fails for good on a sound cluster.
# Breaks: O11.
# Cause (read): 0.4 keeps a search's sum up to date, but passes on its total of versions unread, and verify compared that too.
# CONTROL=1 upgrades the second worker first.
. "$(dirname "$0")/../lib.sh"
OLD=$(realpath "${BY_04:?set BY_04 to the binary of 0.4}")
new=$BY BY=${BY_05:?}
must "$OLD" up --sequencers 1 --stores 1 --gateways 1 --workers 2
upgrade() { for node; do must by node stop "$node"; must by node start "$node"; done; }
land 'echo 1 >file; echo 1 >other'
land 'echo 2 >file'
upgrade store-1 sequencer-1 worker-1
must by node stop worker-2 # stopping one worker at a time decides where each run goes
snapshot=$(by run --dry-run -- sh -ec 'git diff HEAD~1 >report; branchyard snapshot' 2>/dev/null) || exit 2
land 'echo 2 >other'
starter=$OLD; [ -z "${CONTROL:-}" ] || starter=$BY
must "$starter" node start worker-2
must by node stop worker-1
must by run --from "$snapshot" -- branchyard refresh
upgrade worker-2 gateway-1
must by down; BY=$new; must by up
by verify || fail "verify fails on a sound cluster"
