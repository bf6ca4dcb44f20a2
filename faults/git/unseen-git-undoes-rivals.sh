#!/usr/bin/env bash
# A rival changes one file and adds another, and the agent refreshes. Git then goes back by ways of which it tells the worker nothing.
# None of those may land, from the branch or from its snapshot, and the work is kept. What the agent does ask for must land.
# Breaks: docs/git.md, "going back to anything from before the move is refused if that would undo another run's change".
# Other cases: asked
# shellcheck disable=SC2016 # the sandbox's shell expands these
. "$(dirname "$0")/../lib.sh"
. "$LIB/git.sh"
up
act() {
	land 'rm -rf lib; mkdir lib; echo first >lib/util'
	land 'echo base >lib/util'
	open_branch
	base=$(x 'git rev-parse HEAD') || exit 2
	land 'echo rival | tee -a lib/util lib/new'
	must by branch refresh "$id"
	must x "base=$base; $1"
}
reset='/usr/bin/git reset --hard $base'
if [ "${CASE:-}" = asked ]; then
	for script in "$reset; /usr/bin/git reset --hard origin/main; echo mine >lib/util" \
		'git diff $base; sed -i /rival/d lib/util; git stash; git stash pop' \
		'rm lib/new; git commit -am Mine; git checkout HEAD~1; git switch main' \
		'/usr/bin/git show; /usr/bin/git mv lib/new lib/moved' '/usr/bin/git revert -n HEAD' \
		'git reset HEAD~1; git checkout .' 'git show | git apply -R' \
		'git worktree add -b w /tmp/w; git -C /tmp/w revert HEAD; git merge w'; do
		act "$script"
		by branch commit "$id" || fail "$script did not land"
	done
	exit 0
fi
for script in "$reset; echo mine >>lib/util; git checkout origin/main lib/new" \
	'cp /usr/bin/git /tmp/copy; /tmp/copy restore --source $base lib/new' \
	'echo $base >.git/refs/heads/main; git stash' '/usr/bin/git revert -n $base..HEAD' \
	'git merge $(/usr/bin/git -c user.name=A -c user.email=a@b commit-tree -p HEAD -m Back $base^{tree})' \
	'git diff $base | git apply -R' 'git archive $base | tar x' '/usr/bin/git checkout $base~ lib/util'; do
	act "$script"
	snapshot=$(by branch snapshot "$id" --keep .git) || exit 2
	by run --json --from "$snapshot" -- true | grep -q git_undo || fail "a snapshot after $script was not refused"
	by branch commit "$id" --json | grep -q git_undo || fail "$script was not refused"
	by diff "$id" | grep -q -- -rival || fail "the work of $script was not kept"
done
