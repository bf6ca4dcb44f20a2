#!/bin/bash
# A linked working tree is moved with `mv`, and is then given to `export --git`. Its files must move with its branch,
# or the next commit there undoes the export. CONTROL=1: it is not moved.
# With CASE=main the main repository is given, which may refuse if it names a remedy that works.
# Other cases: main
. "$(dirname "$0")/../lib.sh"
up
land 'echo one >file'
must by export --git repo
must git -C repo checkout --detach; must git -C repo worktree add ../tree branchyard
tree=tree; [ -n "${CONTROL:-}" ] || { tree=moved; mv tree moved; }
land 'echo two >file'
if [ -z "${CASE:-}" ]; then
	must by export --git $tree
elif ! by export --git repo 2>refusal; then
	must grep 'git worktree repair' refusal; must git -C $tree worktree repair; must by export --git repo
fi
[ "$(cat $tree/file)" = two ] && [ -z "$(git -C $tree status --short)" ] || fail "the branch moved without its files: $(git -C $tree status --short)"
