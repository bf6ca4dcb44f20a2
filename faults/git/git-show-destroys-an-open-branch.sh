#!/usr/bin/env bash
# An open branch has edited mine.c and run `git status`. Another run then changes other.c, which the branch has never read. At any time later the branch
# runs `git show`, or `git log -p`, and the newest commit happens to touch other.c. That read-only command ends the sandbox: `exec` fails with "the branch's
# sandbox ended before the command did", and the edit of mine.c, /tmp and every process are gone. The commit says "Do all of the work again".
# `git archive`, `git grep --cached`, `git stash -p` and `git worktree add` did the same, the last two after a rival's change to any file.
# At worst the commit should exit 6 over other.c with the edit kept, or the command should start again, as it does once the branch has refreshed.
# Breaks: docs/open-branches.md, "An open branch is not stopped early ... its writes to those paths are dropped, and the rest are kept".
# docs/git.md allows a conflict if a file changes "just before git shows it", but this needs no race.
# Cause (read): worker/branch/changes.go, `refusePast` and `MustNotStop`, spare only `b.refreshes` and the token, so `b.fail` ends an open branch. It should do
# the same to a run with --repair or `expect_repair`, which is also to be "left to finish".
# Repeats: 3 of 3. CONTROL=1 leaves out `git show`.
# Other cases: worktree
. "$(dirname "$0")/../lib.sh"
up
land 'echo 1 > mine.c; echo 1 > other.c'
land 'echo 2 > other.c'
id=$(by branch open --timeout 2m) || exit 2
x() { by branch exec "$id" -- sh -ec "$1" </dev/null; }
must x 'echo "an hour of work" > mine.c; git status'
land 'echo 3 > other.c; branchyard context put landed yes'
sleep 1 # a branch that has just looked at the head does not look again at once
must x 'branchyard context get landed'
[ -n "${CONTROL:-}" ] || x "git ${CASE:-show} ${CASE:+add /tmp/other}" || fail 'git failed'
by branch commit "$id" || { by branch refresh "$id"; by branch commit "$id"; }
[ "$(by cat mine.c)" = "an hour of work" ] || fail "git show threw away the open branch's edit of a file that nobody else changed"
