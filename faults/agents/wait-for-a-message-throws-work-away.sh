#!/usr/bin/env bash
# A run from a stale snapshot, with --repair, writes a file and waits for a message that is there already. It is stopped, is neither repaired
# nor run again, and ends `conflict` with nothing kept and the advice to use --repair. CASE=open: an open branch that has only appended to a
# merged file is stopped likewise when a rival appends too. It loses its files, and `close` keeps none of them.
# Breaks: N3 ("or ends `conflict` with changes kept"); docs/snapshots.md, "Those reads never stop it early"; S5; N8 ("An open branch is
#   not stopped early"), N6 ("`close` keeps the changes"). S19 lets a waiter start again, but not end or go unkept.
# Cause (read): worker/branch/mailbox.go, reachMessage, fails the branch whatever guard.StopEarly says, and for excusable reads too.
#   Keep refuses a failed branch, so setAside keeps nothing, and startFrom or checkSnapshotConflict gives the run up.
# Repeats: 3 of 3 for each case. CONTROL=1 sends the message before the rival's change, and before the branch begins.
# Other cases: open
. "$(dirname "$0")/../lib.sh"
up
land 'echo 0 >a; echo 0 >NEWS'
printf '[[merge]]\npath = "NEWS"\nrule = "append"\n' >policy.toml
must by policy set policy.toml
[ -z "${CONTROL:-}" ] || must by message send box go
if [ "${CASE:-}" = open ]; then
	must by branch open --id r
	must by branch exec r -- sh -c 'echo mine >>NEWS; echo precious >work'
	land 'echo theirs >>NEWS; branchyard message send box go'
	by branch exec r -- branchyard message receive box --wait 5s
	by branch close r
else
	snapshot=$(by run -- sh -c 'cp a copy; branchyard snapshot; exit 1' 2>/dev/null)
	[ -n "$snapshot" ] || exit 2
	land 'echo 1 >a; branchyard message send box go'
	by run --id r --from "$snapshot" --repair 'cp a copy; branchyard message list box' -- sh -ec 'echo precious >work; branchyard message receive box --wait 5s'
fi
by diff r 2>&1 | grep -q precious || fail "the run's work has neither landed nor been kept"
