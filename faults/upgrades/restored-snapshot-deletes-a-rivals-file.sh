#!/bin/bash
# A snapshot replaced the file `config` with a folder, and a rival then edited the file. A run from the snapshot refreshes, and is told
# that its change to `config` was dropped, so the rival's file should be there. In the original cluster it is. After a backup and a
# restore, `config` is an empty folder instead, and the run commits the deletion of the rival's file, with no conflict. No old release takes part.
# Breaks: promise 2; O3; docs/snapshots.md; docs/agents.md (a refresh drops the write and shows the head's file).
# Cause (read): worker/branch/dropped.go. Inherit puts back the deletion of `config` and the file `config/main`, which makes `config` a
#   directory. dropShown then passes over it (`!e.dir`), so the deletion is never taken out again.
# Repeats: 3 of 3 in each case. CONTROL=1 leaves out the backup and the restore.
#   CASE=open needs no backup: an open branch from the snapshot commits, loses, refreshes and commits. Its control leaves out the snapshot.
# Other cases: open
. "$(dirname "$0")/../lib.sh"
up
land 'echo first >config'
work='rm config; mkdir config; echo mine >config/main; echo more >other'
snapshot=$(by run --dry-run -- sh -ec "$work; branchyard snapshot" 2>/dev/null) || exit 2
if [ "${CASE:-}" = open ]; then
	if [ -z "${CONTROL:-}" ]; then id=$(by branch open --from "$snapshot"); else id=$(by branch open) && by branch exec "$id" -- sh -ec "$work"; fi
	must by branch exec "$id" -- test -f config/main
	land 'echo rival >>config'
	by branch commit "$id"; [ $? = 6 ] || exit 2
	by branch refresh "$id"
	by branch commit "$id"
	by cat config | grep -q rival || fail "a branch that was told that its change was dropped has deleted the rival's file"
	exit 0
fi
land 'echo rival >>config'
if [ -z "${CONTROL:-}" ]; then
	must by backup saved.tar.zst
	must by down
	export BRANCHYARD_DIR=$T/cluster2
	up
	must by restore saved.tar.zst
fi
by run --from "$snapshot" -- branchyard refresh
by cat config | grep -q rival || fail "a run that only refreshed has deleted the rival's file"
