#!/usr/bin/env bash
# Git in a run must tell what will land. It showed no file at a submodule's path, and took `--skip-worktree` without keeping the change back.
# An index of version 4 stopped every later command.
# Other cases: skip version
. "$(dirname "$0")/../lib.sh"
. "$LIB/git.sh"
up
must git init sub; echo 1 >sub/f; commit sub first
long=$(printf %0200d 0)
must git init p; echo 1 | tee p/top p/topmost >"p/$long"; must git -C p submodule add ../sub sub; commit p first; must by import p
open_branch
case ${CASE:-} in
'')
	x 'mkdir -p sub; echo mine >sub/new; git status -s -uall' | grep sub/new || fail "git status hides a file that will land"
	x 'git stash -u; test ! -e sub/new; git stash pop; test -e sub/new' || fail "git stash passes over it"
	;;
skip) ! x 'git update-index --skip-worktree top' || fail "git agreed to keep back a change that will land" ;;
version)
	x 'echo 2 >topmost; git add topmost; git update-index --index-version 4'
	[ "$(x 'git status -s')" = 'M  topmost' ] || fail "git cannot read its index"
	;;
esac
