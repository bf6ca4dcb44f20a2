#!/usr/bin/env bash
# Git is told that a path which its tenant may not read is missing. Other programs should still get EACCES afterwards.
# CONTROL=1 does not run git.
. "$(dirname "$0")/../lib.sh"
up
land 'mkdir src; echo a >src/a; echo b >main'
must by tenant set red --read-prefix src
look='git log -1 main'; [ -z "${CONTROL:-}" ] || look=:
by run --tenant red -- sh -c "$look; cat main" >said 2>&1
grep -q 'cat: main: Permission denied' said || fail "$(grep cat: said)"
