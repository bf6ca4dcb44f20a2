#!/usr/bin/env bash
# An agent bisects by hand, one step to a turn, and is refreshed between turns, while rivals add to an unrelated file. Three steps should
# find the commit. Instead `git bisect good` marks the commit that took in the rivals' changes, and git tests the same commit for ever.
# CONTROL=1 has the rivals change only a counter.
. "$(dirname "$0")/../lib.sh"
up
land 'echo 0 > code; echo 0 > other'
for i in 1 2 3 4 5 6 7 8; do must by run -m "change $i" -- sh -c "echo $i >> code"; done
x() { by branch exec mine -- sh -c "$1" </dev/null; }
must by branch open --id mine
must x 'git bisect start HEAD HEAD~8'
for turn in 1 2 3 4 5; do
	if [ -z "${CONTROL:-}" ]; then land "echo $turn >> other"; else must by counter add n 1; fi
	must by branch refresh mine
	x 'if grep -qx 7 code; then git bisect bad; else git bisect good; fi' | tee said
	! grep -q 'first bad commit' said || break
done
grep -q 'first bad commit' said || fail "five steps did not settle eight commits"
grep -q 'change 7' said || fail "git blamed the wrong commit"
x 'git bisect reset'
by branch commit mine || fail "the run did not land"
[ -n "${CONTROL:-}" ] || [ "$(by cat other | wc -l)" = $((turn + 1)) ] || fail "a rival's line is gone"
