#!/usr/bin/env bash
# Release 0.5 took a snapshot of a run that had a work tree in the workspace, and a run starts from it after the upgrade.
# No copy of the project lands: the merged edit does. With `unmerged`, the run ends `nested_edit`, and a second one merges the edit.
# With `unlinked`, the agent had removed the work tree's .git, so its files land. With `clone`, the folder is a clone.
# Breaks: docs/git.md, "Work trees and clones".
# Cause: 0.5 saved such a folder's files, but left out its .git as scratch.
# Other cases: unmerged unlinked clone
. "$(dirname "$0")/../lib.sh"
new=$BY BY=${BY_05:?}
up
must git init p; echo one >p/a; echo two >p/b; commit p first; must by import p
make='git worktree add -q trees/fix -b fix; (cd trees/fix; echo mended >a; git commit -qam Mend)' want='a b'
case ${CASE:-} in
'') make+='; git merge -q fix' ;;
unlinked) make+='; git merge -q fix; rm trees/fix/.git; branchyard refresh; git -C trees/fix status' want+=' trees/fix/a trees/fix/b' ;;
clone) make='git clone -q . trees/fix; echo mended >a' ;;
esac
snapshot=$(by run --dry-run -- sh -ec "{ $make; } >&2; branchyard snapshot" 2>made.log) || { cat made.log; exit 2; }
must by down

BY=$new
must by up
finish=true
if [ "${CASE:-}" = unmerged ]; then
	by run --json --id idle --from "$snapshot" -- true >receipt
	grep -q nested_edit receipt || fail "the edit is only in the work tree: $(cat receipt)"
	by diff idle | grep -qx +mended || fail "the edit was not kept"
	finish='cd trees/fix; git log -1 --format=%s | grep -x Mend; cd ../..; git merge -q fix; git worktree remove trees/fix'
fi
by run --from "$snapshot" -- sh -ec "$finish" || fail "the snapshot does not land"
[ "$(by cat a)" = mended ] || fail "the edit did not land"
must by export head
files=$(cd head && find . -type f -printf '%P\n' | sort | xargs)
[ "$files" = "$want" ] || fail "the workspace has $files"
echo ok
