#!/usr/bin/env bash
# What git has put aside comes back after a refresh. Popping a stash that has untracked files is refused half way, as if it would undo
# another run's commit, so those files cannot be had. CASE=am: `git am --abort` exits 0 and leaves its patches applied, and they land.
# Breaks: docs/git.md, "A stash stays behind... Merge, pick or apply those".
# Cause (read): gitrepo/move.go. leftBehind takes the tree of untracked files for an old state of the workspace, and movedRefs lacks am's mark.
# Repeats: 3 of 3. CONTROL=1 has no other run commit.
# Other cases: am
. "$(dirname "$0")/../lib.sh"
. "$LIB/git.sh"
up
land 'echo base | tee a b >theirs'
open_branch
if [ "${CASE:-}" = am ]; then
	must x 'echo patched | tee a >b; git commit -qm A a; git commit -qm B b; git format-patch -2 --stdout >/tmp/patches
		git reset --hard HEAD~2; echo mine >b; git commit -qam Mine; ! git am /tmp/patches'
	back='git am --abort' file=a want=base
else
	must x 'echo mine | tee a >new; git stash -u'
	back='git stash pop' file=new want=mine
fi
[ -n "${CONTROL:-}" ] || land 'echo rival >theirs'
must by branch refresh "$id"
x "$back" || fail "$back failed"
must by branch commit "$id"
[ "$(by cat $file)" = $want ] || fail "after $back, $file landed as '$(by cat $file)'"
[ -n "${CONTROL:-}" ] || [ "$(by cat theirs)" = rival ] || fail "the rival's commit was undone"
