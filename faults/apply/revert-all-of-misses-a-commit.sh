#!/bin/bash
# `revert --all-of red` undoes "every commit of this tenant after --since", all or none. A commit that red lands while the revert is under way, and
# before it in the log, stays, with no conflict and no word in the receipt. So the workspace keeps work that was built on a file that is now gone.
# Breaks: S16, B10 (the list of commits that it read was not current at its commit point).
# Cause (read): worker/builtin/revert.go, versionsToRevert, lists the history up to the fork, and nothing validates that list.
# Repeats: 3 of 3. CONTROL=1 lands red's second commit before the revert starts.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
up
land 'echo 0 > busy'
must by tenant set red
must by run --tenant red -- sh -c 'echo bad > library; echo 1 > busy'
[ -z "${CONTROL:-}" ] || must by run --tenant red -- cp library copy

# The holder only makes the revert take a while.
holder=$(by branch open --reserve busy) || exit 2
must by branch exec "$holder" -- true
timeout 100 "$BY" revert --all-of red --since 1 --id undo &
revert=$!
for _ in $(seq 100); do
	by reservations | grep -q '^undo ' && break
	sleep 0.2
done
[ -n "${CONTROL:-}" ] || timeout 20 "$BY" run --tenant red -- cp library copy
by kill "$holder" >/dev/null 2>&1
wait "$revert" || exit 0

by log -n 2
[ "$(by ls)" = busy ] || fail "the revert committed, and an earlier commit of the tenant still stands"
