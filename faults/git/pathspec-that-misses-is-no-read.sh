#!/usr/bin/env bash
# `git restore FILE`, `git checkout -- FILE` and `git commit FILE` tell an agent that the workspace has no such file. A rival then adds it.
# The agent acts on the old answer, and should conflict, as it does after `git add FILE`, `git ls-files --error-unmatch FILE` or `test -e FILE`. It commits.
# Breaks: promise 2; docs/git.md, `checkout` depends on "the files that the command may write".
# CONTROL=1 asks with `git add`.
# Other cases: checkout commit rm
. "$(dirname "$0")/../lib.sh"
up
land 'mkdir src; echo one > src/main'
case ${CASE:=restore} in commit) ask='git commit -m m src/config' ;; *) ask="git $CASE -- src/config" ;; esac
[ -z "${CONTROL:-}" ] || ask='git add src/config'
must by branch open --id mine
must by branch exec mine -- sh -c "$ask || echo 'there is no src/config' > report" </dev/null
land 'echo settings > src/config'
by branch commit mine; case $? in 0) ;; 6) exit 0 ;; *) exit 2 ;; esac
! by cat report || fail "a commit that follows the one which added src/config rests on its absence"
