#!/usr/bin/env bash
# A snapshot has replaced the file `config` with a directory, and a rival then rewrites that file. In a run from the snapshot, a refresh
# says that both the removal and the new file were dropped. But the removal stays: the commit deletes the rival's file, and puts nothing
# in its place. It takes a snapshot that has been restored from a backup, or (CASE=open) an open branch whose commit says `restarted`.
# Breaks: S7 ("Refresh drops and prints unmergeable changes"), N3, B10: a write that rests on a stale read lands over an acknowledged commit.
# Cause (read): worker/branch/dropped.go. Inherit shows both dropped writes again, which makes the removed file's entry a directory, and
#   dropShown then passes over it (`!e.dir`). A sixth attempt from a stale snapshot takes the same path.
# Repeats: 3 of 3 for each case. CONTROL=1 leaves out the restore, or the first commit.
# Other cases: open
. "$(dirname "$0")/../lib.sh"
up
land 'echo old >config; touch other'
snapshot=$(by run -- sh -c 'rm config; mkdir config; echo mine >config/main; branchyard snapshot; exit 1' 2>/dev/null)
[ -n "$snapshot" ] || exit 2
land 'echo rival >config'
if [ "${CASE:-}" = open ]; then
	must by branch open --id b --from "$snapshot"
	[ -n "${CONTROL:-}" ] || { by branch commit b >/dev/null 2>&1; [ $? = 6 ] || exit 2; }
	by branch refresh b >news || exit 2
	must by branch commit b
else
	if [ -z "${CONTROL:-}" ]; then
		must by backup saved; must by down
		export BRANCHYARD_DIR=$T/cluster2
		up; must by restore saved
	fi
	by run --from "$snapshot" -- branchyard refresh >news || exit 2
fi
grep -q 'Your change to config was dropped' news || { cat news; exit 2; }
[ "$(by cat config 2>&1)" = rival ] || fail "the removal that was said to be dropped has deleted the rival's file. The workspace has: $(by ls | xargs)"
