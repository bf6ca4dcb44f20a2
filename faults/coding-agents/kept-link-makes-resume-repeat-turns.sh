#!/bin/bash
# A run from a snapshot has what --keep named. Instead, if that name is a link or lies under one, only the link's target is
# saved, with no error. With --resume the agent finds no state at that name, but a branch with its first turns' effects,
# and commits those turns twice.
# Breaks: N1, a snapshot holds "`--keep` files"; N4; docs/snapshots.md, "on the branch and the folders of the last snapshot".
# Cause (read): resolve in agent/snapshot/snapshot.go follows links, and Take packs only the result.
# Repeats: 3 of 3. CONTROL=1 makes ~/state a folder in place of a link to one.
. "$(dirname "$0")/../lib.sh"
. "$LIB/branches.sh"
up_with_two_workers
make='ln -s "$(mktemp -d)" ~/state'; [ -z "${CONTROL:-}" ] || make='mkdir ~/state'
must by run --id turns --detach --resume -- sh -ec "test -e ~/state || { $make; echo 0 >~/state/turn; }"'
	while turn=$(($(cat ~/state/turn) + 1)); [ $turn -le 5 ]; do
		echo $turn >>turns; echo $turn >~/state/turn
		branchyard snapshot --keep ~/state
		[ $turn$BRANCHYARD_ATTEMPT != 31 ] || { echo thinking; sleep 100; }
	done'
is_thinking() { by logs turns 2>&1 | grep -q thinking || [ -z "$(worker_of turns)" ]; }
await 30 is_thinking
worker=$(worker_of turns)
[ -z "$worker" ] || kill -KILL "$(pid_of "$worker")"
outcome=$(timeout 90 "$BY" receipt turns --wait --json | jq -r .outcome)
landed=$(by cat turns | xargs)
echo "$outcome: $landed"
[ "$outcome" != committed ] || [ "$landed" = '1 2 3 4 5' ] || fail "turns that the snapshot had were done and committed again"
