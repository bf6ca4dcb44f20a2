#!/bin/bash
# G8. A linked working tree is moved with `mv`, and is then given to `export --git`. Its files must move with its branch,
# or the next commit there undoes the export. CONTROL=1: it is not moved.
. "$(dirname "$0")/../lib.sh"
up
land 'echo one >file'
must by export --git repo
must git -C repo checkout --detach; must git -C repo worktree add ../tree branchyard
tree=tree; [ -n "${CONTROL:-}" ] || { tree=moved; mv tree moved; }
land 'echo two >file'
must by export --git $tree
[ "$(cat $tree/file)" = two ] && [ -z "$(git -C $tree status --short)" ] || fail "the branch moved without its files: $(git -C $tree status --short)"
