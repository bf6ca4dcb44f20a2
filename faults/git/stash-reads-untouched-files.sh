#!/bin/bash
# An agent edits one file, and runs `git stash; git stash pop`, as in the manual's first example of git. It should depend only on that
# file. Instead it depends on every file in the workspace that had THE SAME CONTENT, and conflicts with a commit to any of them.
# Breaks: docs/git.md, "`status`, `add`, `commit`, `stash`, `clean` | the files that it has changed, and the `.gitignore` ... that apply".
# Cause (inferred from trials): stash's inner `reset --hard` opens the old blob, and history/gitrepo/reads.go counts a blob as a read of each
#   path that has it. CASE=reset runs that by itself. The extra reads are safe: nothing commits wrongly.
# Repeats: 3 of 3, and in 0.4. CONTROL=1 gives each file its own content.
# Other cases: reset
. "$(dirname "$0")/../lib.sh"
up
land "for i in 1 2 3; do mkdir c\$i; echo version=1${CONTROL:+.\$i} >c\$i/a; done"
id=$(by branch open) || exit 2
undo='git stash; git stash pop'
[ "${CASE:-}" != reset ] || undo='git reset --hard; echo again >>c1/a'
must by branch exec "$id" -- sh -ec "echo mine >>c1/a; $undo"
land 'echo rival >>c3/a'
by branch commit "$id" || fail "after $undo, a branch that changed only c1/a conflicts over c3/a"
echo ok
