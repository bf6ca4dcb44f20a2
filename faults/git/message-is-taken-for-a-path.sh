#!/usr/bin/env bash
# An agent gives a commit's message, or a new git branch, the name of a file that it never looks at. A rival's edit of that file should be no conflict.
# A path that follows the message is still a read.
# Breaks: docs/git.md, the table of what each command depends on.
# CONTROL=1 has the rival edit another file.
. "$(dirname "$0")/../lib.sh"
. "$LIB/git.sh"
up
land 'echo one > mine; echo two > test; echo three > other'
file=./test; [ -z "${CONTROL:-}" ] || file=other
for work in 'git commit -am test' 'git commit -a --message test' 'git checkout -b test' \
	'git switch -c test; git commit -am x; git switch main; git merge test; git rebase test'; do
	open_branch
	must x "echo more >> mine; $work"
	land "echo rival >> $file"
	by branch commit "$id" || fail "'$work' read the file test"
done
open_branch
must x 'echo more >> mine; ! git commit -m absent absent'
land 'echo rival > absent'
! by branch commit "$id" || fail "a path after a message was no read"
