#!/usr/bin/env bash
# An agent notes where it starts, commits, and refreshes past a rival's commit. It then takes its own work back with `git revert $base..HEAD`.
# The range now has the rival's commit too, so that is reverted, and the run lands. The other cases get to the same loss by other commands.
# Breaks: docs/git.md, "going back to anything from before the move is refused if that would undo another run's change".
# Cause (read): gitshim/targets.go, targetWords, and gitrepo/undo.go, checkTarget, judge only a single commit that the words of the
# sandbox's git name, in /workspace. For real, stdin and index, nothing tells the worker where the command goes.
# Repeats: 2 of 2 each. CONTROL=1 has the rival commit before the branch opens.
# Other cases: rebase tree worktree head outside reason real stdin index
# shellcheck disable=SC2016 # the sandbox's shell expands these
. "$(dirname "$0")/../lib.sh"
. "$LIB/git.sh"
up
land 'mkdir app lib; echo base | tee app/main >lib/util'
theirs='echo rival >>lib/util'
[ -z "${CONTROL:-}" ] || land "$theirs"
open_branch
must x 'git rev-parse HEAD >/tmp/base; git worktree add -b side /tmp/side; echo mine >>app/main; git commit -qam Mine
	cd /tmp/side; echo side >app/side; git add -A; git commit -qm Side'
case ${CASE:-} in
'') back='git revert --no-edit $base..HEAD' ;;
rebase) back='git -c sequence.editor="sed -i 1s/pick/drop/" rebase -i $base' ;;
tree) back='git merge $(git commit-tree side^{tree} -p HEAD -m Squashed)' ;;
worktree) back='git worktree add -b late /tmp/late; (cd /tmp/late/lib; git checkout $base -- ..; git commit -qm Back); git merge late' ;;
head) back='(cd /tmp/side; git update-ref HEAD main; git commit -qm Squashed); git merge side' ;;
outside) back='cd /tmp; git --git-dir=/workspace/.git --work-tree=/workspace reset --hard $base' ;;
reason) back='git update-ref HEAD -m Back $base; git reset --hard' ;;
real) back='/usr/bin/git reset --hard $base' ;;
stdin) back='echo "update refs/heads/main $base" | git update-ref --stdin; git reset --hard' ;;
index) must x 'GIT_INDEX_FILE=/tmp/index git read-tree HEAD'; back='GIT_INDEX_FILE=/tmp/index git checkout-index -af' ;;
esac
[ -n "${CONTROL:-}" ] || land "$theirs"
must by branch refresh "$id"
x "base=\$(cat /tmp/base); $back" 2>said || { [ -z "${CONTROL:-}" ] && grep "other runs' commits" said; } || fail "$back failed: $(cat said)"
finish
by cat lib/util | grep -q rival || fail "$back undid the rival's commit"
