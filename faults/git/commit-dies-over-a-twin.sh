#!/usr/bin/env bash
# Two files have the same content. An agent edits one, another run changes the other, and the agent runs `git commit`.
# That should succeed. Git makes the commit, and then dies of SIGBUS as it reads the old content for its summary.
# Breaks: docs/git.md, by which `commit` depends only on the files that the run has changed.
# Cause (not traced): a blob is served as one of the files that have its content, as in stash-reads-untouched-files.sh.
# CONTROL=1 gives the files different contents.
. "$(dirname "$0")/../lib.sh"
. "$LIB/git.sh"
up
land "echo hello > mine; echo hello${CONTROL:-} > shared"
open_branch
must x 'mkfifo /tmp/editing /tmp/go /tmp/done; echo more >> mine; git add mine
	(set +e; GIT_EDITOR="echo > /tmp/editing; cat /tmp/go >" git commit; echo $? > /tmp/done) >/dev/null 2>&1 &
	cat /tmp/editing'
rival 'echo rival >> shared'
code=$(x 'echo Mine > /tmp/go; cat /tmp/done')
[ "$code" = 0 ] || fail "git commit exited with $code"
