#!/usr/bin/env bash
# A sixth attempt has run `git status`. Another run then moves tests/n away, and the agent replaces the folder tests with a file.
# `git status` should list that. It dies with "mkdir /tmp/.branchyard-git-.../tests: not a directory", and does so again if repeated.
# Breaks: docs/git.md, "/workspace is a clone of the trunk". The known issue about sixth attempts advises `git status` as the cure.
# Cause (read): gitrepo/move.go, `catchUp`, does not see that the replaced folder lost a file, so tests/n is still listed as clean, and gitshim/shadow.go, `fill`, makes its folder.
# Repeats: 3 of 3. CONTROL=1 has the other run change no file.
. "$(dirname "$0")/../lib.sh"
up
land 'mkdir tests hot; echo 1 > tests/n; echo 2 > tests/t; echo 0 > hot/f'
id=$(by branch open --timeout 40s) || exit 2
x() { by branch exec "$id" -- sh -ec "$1" </dev/null; }
for n in 1 2 3 4 5; do
	must x 'grep -r . hot; branchyard counter add z 1'
	land "echo $n > hot/f"
	by branch commit "$id" >/dev/null 2>&1; [ $? = 6 ] || exit 2
done
must x 'grep -r . hot; git status'
change='mv tests/n moved'; [ -z "${CONTROL:-}" ] || change=true
land "$change; branchyard context put landed yes"
sleep 1 # a branch that has just looked at the head does not look again at once
must x 'branchyard context get landed; rm -r tests; echo file > tests'
x 'git status --short || git status --short' || fail "git status keeps failing"
