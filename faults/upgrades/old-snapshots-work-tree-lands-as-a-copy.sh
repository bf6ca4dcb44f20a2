#!/usr/bin/env bash
# Release 0.5 took a snapshot of a run that had a work tree in the workspace, and a run starts from it after the upgrade.
# No copy of the project lands: the merged edit does. With `unmerged`, the run ends `nested_edit`, and a second one merges the edit.
# With `unlinked`, the agent had removed the work tree's .git, so its files land. With `clone`, the folder is a clone.
# With `edited`, that has the only copy of the edit. With `project`, it is a new repository, whose files land.
# With `deleted`, the clone has the only copy of a deletion, and the run ends `nested_edit`. So it does from a later snapshot,
# unless the workspace's file is deleted too.
# Breaks: docs/git.md, "Work trees and clones".
# Cause: 0.5 saved such a folder's files, but left out its .git as scratch.
# Other cases: unmerged unlinked clone edited project deleted
. "$(dirname "$0")/../lib.sh"
new=$BY BY=${BY_05:?}
up
must git init p; echo one >p/a; echo two >p/b; commit p first; must by import p
make='git worktree add -q trees/fix -b fix; (cd trees/fix; echo mended >a; git commit -qam Mend)' want='a b'
case ${CASE:-} in
'') make+='; git merge -q fix' ;;
unlinked) make+='; git merge -q fix; rm trees/fix/.git; branchyard refresh; git -C trees/fix status' want+=' trees/fix/a trees/fix/b' ;;
clone) make='git clone -q . trees/fix; echo mended >a' ;;
edited) make='git clone -q . trees/fix; echo mended >trees/fix/a' ;;
deleted) make='git clone -q . trees/fix; rm trees/fix/b; touch trees/fix/note; rm trees/fix/note' ;;
project) make='git init -q new; echo mended | tee a new/c; git -C new add c; git -C new commit -m First; git -C new branch t; git -C new branch -D t; git -C new gc; git -C new status' want+=' new/c' ;;
esac
snapshot=$(by run --dry-run -- sh -ec "{ $make; } >&2; branchyard snapshot" 2>made.log) || { cat made.log; exit 2; }
must by down

BY=$new
must by up
finish=true
if [ "${CASE:-}" = deleted ]; then
	by run --json --from "$snapshot" -- true | grep -q nested_edit || fail "the deletion is only in the clone, and the run succeeded"
	later=$(by run --dry-run --from "$snapshot" -- branchyard snapshot 2>/dev/null)
	by run --json --id idle --from "$later" -- true | grep -q nested_edit || fail "a later snapshot forgot the deletion"
	by diff idle | grep -qx -- -two || fail "the deletion was not kept"
	by run --from "$later" -- rm b || fail "the run does not land with the deletion in the workspace"
	exit
fi
if [[ ${CASE:-} =~ ^(unmerged|edited)$ ]]; then
	by run --json --id idle --from "$snapshot" -- true >receipt
	grep -q nested_edit receipt || fail "the edit is only in the work tree: $(cat receipt)"
	by diff idle | grep -qx +mended || fail "the edit was not kept"
	finish='cd trees/fix; git log -1 --format=%s | grep -x Mend; cd ../..; git merge -q fix; git worktree remove trees/fix'
	[ "$CASE" = unmerged ] || finish='cp trees/fix/a a'
fi
by run --from "$snapshot" -- sh -ec "$finish" || fail "the snapshot does not land"
[ "$(by cat a)" = mended ] || fail "the edit did not land"
must by export head
files=$(cd head && find . -type f -printf '%P\n' | sort | xargs)
[ "$files" = "$want" ] || fail "the workspace has $files"
echo ok
