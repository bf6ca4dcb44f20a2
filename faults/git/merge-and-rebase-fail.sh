#!/usr/bin/env bash
# Merging and rebasing work as in a clone. Once the agent has committed, any `git merge` that is no fast-forward dies with "stash failed".
# CASE=rebase: after a rebase has squashed, reworded or been continued, its next step says that local changes would be overwritten.
# Breaks: G1.
# Cause (read): the index has no times, so git trusts a file only if fsmonitor vouches for it. gitrepo/calls.go, describeIndex, does not
# vouch for changed files to `git stash create`. And by gitshim/traits.go, needsMonitor, the rebase's `git commit` drops all that was vouched for.
# Repeats: 3 of 3. CONTROL=1 picks the commits instead.
# Other cases: rebase
. "$(dirname "$0")/../lib.sh"
up
land 'mkdir app; echo base | tee app/main top >other'
case ${CONTROL:+control}${CASE:-} in
control*) join='git cherry-pick ..side' ;;
'') join='git merge side' ;;
rebase) join='git -c sequence.editor="sed -i 1s/pick/reword/" rebase -i main side' ;;
esac
by run -- sh -ec "export GIT_EDITOR=true; edit() { echo mine >\$1; git commit -qam \$1; }
	git switch -qc side; edit top; edit app/main; git switch -q main; edit other; $join" || fail "$join failed"
for file in top app/main other; do [ "$(by cat $file)" = mine ] || fail "$file lacks its edit"; done
