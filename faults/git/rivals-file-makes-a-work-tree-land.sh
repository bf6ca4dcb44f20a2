#!/usr/bin/env bash
# An agent has a work tree in tmp, and a refresh brings in a rival's file there. The work tree must stay scratch, and its edits must count.
# The fault: the folder was no longer new, so a copy of the project landed.
# Breaks: docs/git.md, "The files of a work tree never land".
# CONTROL=1 has the rival write elsewhere.
. "$(dirname "$0")/../lib.sh"
. "$LIB/branches.sh"
up
land 'echo 1 >main'
for id in merged unmerged; do
	must by branch open --id $id
	must inside $id "git worktree add -b side tmp; echo $id >tmp/$id; git -C tmp add .; git -C tmp commit -m Mine"
done
theirs=tmp; [ -z "${CONTROL:-}" ] || theirs=other
land "mkdir $theirs; echo 1 >$theirs/theirs"
for id in merged unmerged; do must by branch refresh $id; done
by branch commit --json unmerged | grep -q nested_edit || fail "an edit that is only in the work tree did not abort the run"
must inside merged 'git merge side; git status; git clean -fd'
by branch commit merged || fail "the merged edit did not land"
must by export landed
files=$(cd landed && find . -type f ! -name '.branchyard*' | sort | xargs)
[ "$files" = "./main ./merged ./$theirs/theirs" ] || fail "the workspace has $files"
