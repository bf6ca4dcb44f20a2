#!/usr/bin/env bash
# A repair drops the branch's changes to each stale file, and the repair command makes them again. A snapshot has read `n`, which a
# rival then sets to 10. A run from it adds one to `n`, and so does its repair: 11. If the snapshot has been through a backup, or was
# taken after a conflict, `n` is named in $BRANCHYARD_STALE but the agent's write stays, so the work lands twice: 12.
# Breaks: S8; docs/agents.md, "drops its changes to each stale file"; O3 (a restored snapshot gives another result).
# Cause (read): the branch is past the change already, with an untold debt. worker/branch/owed.go, Untold, drops the context keys,
#   counters and sends of owed names, but of files only those that Inherit had put back. Told and an open branch's Commit
#   (takeUntold) have the same gap, and so should a sixth attempt from a stale snapshot (OweStaleReads).
# Repeats: 3 of 3 for each case. CONTROL=1 starts from the stale snapshot in the cluster that took it.
# Other cases: conflict
. "$(dirname "$0")/../lib.sh"
up
land 'echo 0 >n'
if [ "${CASE:-}" = conflict ]; then
	must by branch open --id first
	must by branch exec first -- cp n notes
	land 'echo 10 >n'
	[ -n "${CONTROL:-}" ] || { by branch commit first >/dev/null 2>&1; [ $? = 6 ] || exit 2; }
	snapshot=$(by branch snapshot first)
	by branch close first >/dev/null 2>&1
else
	snapshot=$(by run -- sh -c 'cp n notes; branchyard snapshot; exit 1' 2>/dev/null)
	land 'echo 10 >n'
	if [ -z "${CONTROL:-}" ]; then
		must by backup saved; must by down
		export BRANCHYARD_DIR=$T/cluster2
		up; must by restore saved
	fi
fi
[ -n "$snapshot" ] || exit 2
# shellcheck disable=SC2016 # the sandbox's shell expands it
add='old=$(cat n); echo $((old + 1)) >n'
must by run --from "$snapshot" --repair "$add" -- sh -c "$add"
[ "$(by cat n)" = 11 ] || fail "one run added one to 10, and n is $(by cat n)"
