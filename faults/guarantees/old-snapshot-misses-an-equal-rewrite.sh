#!/usr/bin/env bash
# A snapshot has read the context key `lock` (free), a counter (0) and a message (job). Other runs then take and free the lock,
# raise and lower the counter, and receive that message, behind which lies an equal one. Runs from the snapshots must conflict,
# as they do if any older run is live. On a quiet cluster they commit, with no refresh, repair or excuse in their receipts,
# and the third takes from the mailbox a message that no agent was ever given.
# Breaks: R7 and S1 ("a source snapshot's reads ... Equal bytes still conflict"), N3.
# Cause (read): once the leader has forgotten the snapshot's version, worker/branch/oldreads.go, sameValue and sameMessages,
#   compare values. Files and context listings are compared by version, as these should be.
# Repeats: 3 of 3. CONTROL=1 keeps an older run live, so that the leader remembers.
. "$(dirname "$0")/../lib.sh"
up
must by context put lock free
must by message send box job; must by message send box job
[ -z "${CONTROL:-}" ] || must by run --detach -- sleep 100
declare -A snapshot
for read in 'context get lock' 'counter get users' 'message receive box'; do
	snapshot[$read]=$(by run -- sh -c "branchyard $read >'${read%% *}' && branchyard snapshot; exit 1" 2>/dev/null)
	[ -n "${snapshot[$read]}" ] || exit 2
done
must by context put lock taken; must by context put lock free
must by counter add users 1; must by counter add -- users -1
must by message receive box
sleep 5
landed=
for read in "${!snapshot[@]}"; do
	outcome=$(by run --json --from "${snapshot[$read]}" -- true 2>/dev/null | jq -r .outcome)
	[ -n "$outcome" ] || exit 2
	[ "$outcome" != committed ] || landed+=" [$read]"
done
[ -z "$landed" ] || fail "runs landed from snapshots with these stale reads:$landed"
