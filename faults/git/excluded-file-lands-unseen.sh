#!/usr/bin/env bash
# An agent keeps a local file out of its commits in git's usual way: it names it in .git/info/exclude. `git status` is then clean, `git add -A` passes it
# over and `git check-ignore` says that it is ignored. So the file must be scratch, or git must show it.
# CASE=global: the same for ~/.config/git/ignore, where Claude Code lists its local settings.
# Breaks: git in a run must tell what will land, as in git/index-hides-what-lands and git/skip-worktree-protects-nothing. docs/git.md: "/workspace is a clone".
# CONTROL=1 names the file in .gitignore.
# Other cases: global
. "$(dirname "$0")/../lib.sh"
up
land 'echo one > code'
list=.git/info/exclude; [ "${CASE:-}" != global ] || list='"$HOME"/.config/git/ignore'
[ -z "${CONTROL:-}" ] || list=.gitignore
by run -- sh -ec "mkdir -p ~/.config/git; echo .env >> $list; echo PASSWORD=x > .env; echo two >> code; git add -A; git commit -qm work
	git status --short; git ls-files" >shown || exit 0
! grep -qF .env shown || exit 0
! by cat .env || fail "git showed a clean tree without .env, and .env landed"
