#!/usr/bin/env bash
# An agent puts its work aside, refreshes, and merges it back as the docs advise. A file then happens to be as the agent left it:
# it had the rival's change too, or that was reverted, or the agent settled a conflict for its own side. The run should land.
# Breaks: docs/git.md, "A stash stays behind. ... Merge, pick or apply those".
# Cause: gitrepo/undone.go took every state from before a move for one that lacks the rival's change.
# In `patch` and `worktree` the agent removes a rival's new file on purpose, and a program that may go back does the writing.
# `unasked`, `backwards`, `elsewhere` and `unnamed` are the controls: they have what must still be refused.
# Other cases: unasked patch worktree backwards elsewhere unnamed
# shellcheck disable=SC2016 # the sandbox's shell expands these
. "$(dirname "$0")/../lib.sh"
. "$LIB/git.sh"
up
# act BEFORE AFTER RIVAL...
act() {
	land 'rm -f f new; seq 20 >f'
	open_branch
	must x "git rev-parse HEAD >/tmp/base; $1"
	for change in "${@:3}"; do land "$change"; done
	must by branch refresh "$id"
	must x "$2"
}
lands() { act "$@"; by branch commit "$id" || fail "$2 did not land after $3"; }
refused() { act "$@"; by branch commit "$id" --json | grep -q git_undo || fail "$2 was not refused after $3"; }
mine='sed -i s/^18$/mine/ f' theirs='sed -i s/^2$/rival/ f'
two='git switch -c w; sed -i s/^2$/mine/ f; git commit -am One; echo more >>f; git commit -am Two; git switch main'
proceed='git add f; GIT_EDITOR=: git cherry-pick --continue'
add='git worktree add -b w /tmp/w' merge='git -C /tmp/w commit -am Mine; git merge w'
case ${CASE:-} in
patch) lands true 'git diff $(cat /tmp/base) HEAD; diff -u new /dev/null | git apply -p0' 'echo rival >new' ;;
worktree) lands true 'git worktree add -b w /tmp/w; git -C /tmp/w mv new moved; git -C /tmp/w commit -m Move; git merge w' 'echo rival >new' ;;
unnamed)
	old='git worktree add -b o /tmp/o; git rev-parse HEAD^{tree} >/tmp/tree'
	for back in 'git -C /tmp/o diff main | git -C /tmp/w apply' 'git archive $(cat /tmp/tree) | tar xC /tmp/w' 'git show refs/heads/o:f >/tmp/w/f'; do
		refused "$old" "$add; $back; $merge" "$theirs"
	done
	refused "$old" 'git -C /tmp/o diff main | git apply' "$theirs"
	refused 'git worktree add --detach /tmp/o' 'git -C /tmp/o archive HEAD | tar x' "$theirs"
	refused "$two" 'git diff main refs/heads/w | git apply' "$theirs"
	;;
backwards)
	for back in 'HEAD $b | git apply' '..$b | git apply' '-pR $b | git apply' '$b ^HEAD | git apply' '$b | git apply --rev' '$b | patch -tp1'; do
		refused true 'b=$(cat /tmp/base); git diff '"$back" "$theirs"
	done
	;;
elsewhere)
	for back in '/usr/bin/git -C /tmp/w checkout $b f' 'git diff $b | git -C /tmp/w apply -R' 'git show $b:f >/tmp/w/f' \
		'echo $b..HEAD | /usr/bin/git -C /tmp/w revert -n --stdin'; do
		refused true 'b=$(cat /tmp/base); '"$add; $back; $merge" "$theirs"
	done
	refused "$add" "git rev-parse main >.git/refs/heads/w; $merge" "$theirs"
	;;
unasked)
	refused "$mine; git stash" '/usr/bin/git checkout stash -- f' "$theirs"
	refused "$mine; git stash" '/usr/bin/git checkout stash -- f' 'chmod +x f'
	refused "$mine; $theirs; git stash" '/usr/bin/git checkout stash -- f' "$theirs" 'sed -i s/^9$/rival/ f'
	refused "$mine; $theirs; git stash" 'git stash pop; /usr/bin/git reset --hard $(cat /tmp/base)' "$theirs"
	;;
*)
	lands "$mine; $theirs; git stash" 'git stash pop' "$theirs"
	lands "$mine; git stash" 'git stash pop' "$theirs" 'seq 20 >f'
	lands "$mine; git stash" 'git stash pop || git add f' 'rm f'
	lands "$two" 'git merge w || git show :3:f >f; git commit -am Merge' "$theirs"
	lands "$two" "git cherry-pick main..w || git checkout --theirs f; $proceed" "$theirs"
	;;
esac
