#!/usr/bin/env bash
# An open branch has used git, a rival then deletes a file that the agent never looked at, and the agent discards an edit with `git checkout -- .`
# (or `git restore .`, or `git checkout HEAD -- .`). The rival's deletion should stand. Instead git dies of SIGBUS with no message, and leaves an
# EMPTY file at the deleted path, which the commit lands. It also leaves index.lock, so every later `git add` or `git commit` fails.
# CASE=stash: the same for `git stash --keep-index`, which pre-commit hooks use. A plain run is safe: it is aborted and run again.
# Breaks: docs/git.md, "checkout, reset ... depends on the files that the command may write", "the command starts again instead", and that git takes
#   back no other run's change unasked; promise 2 (git wrote the file on the strength of a stale HEAD, and the run committed).
# Cause: internal/worker/history/gitrepo/undo.go, readWritten (read): it covers only files that differ between trees, and move.go, catchUp only changed
#   and named ones. But checkout of a pathspec lstats every matching index entry, clean or not, and makes each that is missing. It creates the file,
#   and is then refused the blob (reads.go, dependOn). The repository had not moved, so undone.go does not judge the write either.
# CONTROL=1 has the rival edit the file, and not delete it.
# CASE=bare leaves out the dashes, and CASE=listed gives the pathspec as input.
# Other cases: stash bare listed
. "$(dirname "$0")/../lib.sh"
up
land 'mkdir src; echo one > src/mine; echo two > src/obsolete'
rival='rm src/obsolete'; [ -z "${CONTROL:-}" ] || rival='echo more >> src/obsolete'
case ${CASE:-} in
stash) discard='git add src/mine; git stash --keep-index' ;;
bare) discard='git checkout .' ;;
listed) discard='echo . | git restore --pathspec-from-file=-' ;;
*) discard='git checkout -- .' ;;
esac
must by branch open --id mine
must by branch exec mine -- git status </dev/null
land "$rival; branchyard message send go now"
must by branch exec mine -- branchyard message receive go --wait 30s </dev/null # this only moves the branch up, as any later look at a file may
by branch exec mine -- sh -c "echo oops >> src/mine; $discard; echo git exited \$?; echo done > result; git add result" </dev/null || fail "git left its index locked"
by branch commit mine
if [ -n "${CONTROL:-}" ]; then
	[ "$(by cat src/obsolete | xargs)" = 'two more' ] || fail "the rival's edit is gone"
elif by cat src/obsolete >content 2>/dev/null; then
	fail "the file that the rival deleted is back, with $(wc -c <content) bytes"
fi
