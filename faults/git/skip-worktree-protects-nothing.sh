#!/usr/bin/env bash
# `git update-index --skip-worktree FILE` should keep git's hands off a local edit, or be refused as `rm --cached` is. It exits 0 and does nothing.
# So `git checkout .` then destroys the edit, and the run commits without it.
# Breaks: G1, "`/workspace` is a clone of the trunk"; only listed commands are refused. (A lead under "git" in LEADS.md.)
# Cause: internal/worker/history/gitrepo/index.go, compare (from the lead): each index is made anew, without the flag. gitshim/traits.go refuses only --chmod.
# Repeats: 3 of 3. CONTROL=1 checks out only the other file.
. "$(dirname "$0")/../lib.sh"
up
land 'echo old > config; echo old > code'
paths=.; [ -z "${CONTROL:-}" ] || paths=code
by run -- sh -ec "git update-index --skip-worktree config; echo mine > config; echo trial > code; git checkout $paths; touch new" || exit 0
[ "$(by cat config)" = mine ] || fail "git checkout destroyed an edit that --skip-worktree protects in a clone"
