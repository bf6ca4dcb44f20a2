#!/usr/bin/env bash
# Two pull requests each raise a count from 5 to 6, and edit other lines of one file. The second import must conflict.
# The fault: it changed every file that the first had, so it passed for a squashed copy, and one increment was lost.
# CASE=alone: they change nothing but the count. CASE=retain: a run raised it, and `retain` has dropped that commit but not a later chmod.
# Breaks: docs/git.md, "an equal change to a count" is a conflict.
# CASE=dropped: it has dropped the first import, whose amended copy must still be none.
# Other cases: alone retain dropped
. "$(dirname "$0")/../lib.sh"
up
printf '[[merge]]\npath = "code"\nrule = "lines"\n[[merge]]\npath = "counts"\nrule = "keys"\n' >policy.toml; must by policy set policy.toml
must git init p; seq 9 >p/code; echo builds=5 >p/counts; commit p first; must by import p
request() {
	must git -C p switch -c "request$1" main
	echo builds=6 >p/counts; [ "${CASE:-}" = alone ] || sed -i "s/$1/edited/" p/code
	commit p "Request $1"
}
is_dropped() { ! by cat --at 3 counts; }
drop_versions() { must by retain 2; await 90 is_dropped; }
if [ "${CASE:-}" = retain ]; then
	land 'echo builds=6 >counts'
	for _ in 1 2 3; do must by counter add versions 1; done
	land 'chmod +x counts'; drop_versions
else
	request 1; must by import p
fi
if [ "${CASE:-}" = dropped ]; then
	for _ in 1 2 3 4; do must by counter add versions 1; done
	drop_versions; must git -C p commit --amend -m Amended
	by import p || fail "an amended copy conflicts"
fi
request 9
by import p >import.log 2>&1 && fail "the import succeeded, and the count is $(by cat counts)"
grep -q conflict import.log || fail "the import failed, but named no conflict: $(cat import.log)"
