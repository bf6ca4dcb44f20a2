#!/usr/bin/env bash
# An agent tries the commit before a regression, comes back, and mends the file by hand. That should not conflict with a change elsewhere.
# Breaks: docs/git.md, `status` and `commit` depend on "the files that it has changed".
# Cause: gitrepo/compared.go remembered the visit for good, and took the mended file for one that HEAD had left in the past.
# In `edit` it changes the file during the visit, which looks like a soft reset. CONTROL=1 makes no visit.
# Other cases: edit
. "$(dirname "$0")/../lib.sh"
. "$LIB/git.sh"
up
land 'mkdir lib other; echo good >lib/f; echo 1 >other/f'
land 'echo bad >lib/f'
open_branch
there='git log --grep=%T'
[ "${CASE:-}" != edit ] || there='echo debug >>lib/f; git status; git checkout lib/f'
[ -n "${CONTROL:-}" ] || must x "git checkout HEAD~1; $there; git checkout -"
must x 'echo good >lib/f; git status; git commit -am Mend'
land 'echo 2 >other/f'
by branch commit "$id" || fail "the run conflicted with a file that it never saw"
