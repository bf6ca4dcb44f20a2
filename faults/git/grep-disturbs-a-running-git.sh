#!/usr/bin/env bash
# `git grep` runs while `git commit` waits for its editor, and while a program has .git/index open. Both should go on.
# The search took the index from its reader, and moved HEAD, so that the commit failed with "cannot lock ref 'HEAD'".
# Breaks: docs/git.md, "/workspace is a clone of the trunk".
# Cause (read): gitshim/search.go, `untracked`, opened the repository as a command does.
# CONTROL=1 runs no search.
. "$(dirname "$0")/../lib.sh"
. "$LIB/git.sh"
up
land 'echo hello > mine; echo hello too > shared'
search='git grep hello; git ls-files'; [ -z "${CONTROL:-}" ] || search=true
by run -- sh -ec "exec 3< .git/index; $search; head -c 4 <&3 | grep DIRC" || fail "an open .git/index could not be read after a search"
open_branch
must x 'mkfifo /tmp/editing /tmp/go /tmp/done; echo more >> mine; git add mine
	(GIT_EDITOR="echo > /tmp/editing; cat /tmp/go >" git commit || touch /tmp/failed; echo > /tmp/done) >/tmp/out 2>&1 &
	cat /tmp/editing'
rival 'echo rival >> shared'
x "echo more >> shared; $search; echo Mine > /tmp/go; cat /tmp/done /tmp/out; test ! -e /tmp/failed" || fail "the commit failed"
open_branch
must x 'git status'
rival 'echo rival > new'
x 'echo more >> new; git grep -l more | grep -x new' || fail "a file that another run added was taken for untracked"
