#!/usr/bin/env bash
# An open branch reads `list`, which is under `lines` with tolerant readers, and edits another file. A rival changes both. The commit's
# conflict names only the other file, and the refresh that follows says nothing of `list` either, though the branch has moved past its
# change. The caller, who has been told of no change, writes `list` from what it read. That lands, and takes back the rival's line.
# CASE=edited has no tolerant readers: the branch had edited the file. docs/agents.md warns of that one under Repair, but not for refreshers.
# Breaks: S6 ("reports every changed read"); PROMISES.md 2, "it is given the change to everything that it had read".
# Cause (read): worker/branch/rebase.go, carry, notes the read as excused in a repair, and leaves no debt for a later refresh to report.
# Repeats: 3 of 3 for each case. CONTROL=1 refreshes without first asking to commit.
# Other cases: edited
. "$(dirname "$0")/../lib.sh"
up
land 'printf "%s\n" one two three four five six seven eight nine >list; echo 0 >other'
printf '[[merge]]\npath = "list"\nrule = "lines"\n' >policy.toml
[ "${CASE:-}" = edited ] || echo 'readers = "tolerate"' >>policy.toml
must by policy set policy.toml
must by branch open --id b
[ "${CASE:-}" != edited ] || must by branch exec b -- sed -i s/one/ONE/ list
by branch exec b -- cat list >copy || exit 2
must by branch exec b -- sh -c 'echo mine >other'
land 'sed -i s/nine/RIVAL/ list; echo theirs >other'
[ -n "${CONTROL:-}" ] || { by branch commit b >news 2>&1; [ $? = 6 ] || exit 2; }
by branch refresh b >>news || exit 2
if grep -qw list news; then by branch exec b -- cat list >copy || exit 2; fi
sed -i s/two/TWO/ copy
must by branch exec b -- sh -c 'cat >list; echo mine >>other' <copy
must by branch commit b
by cat list | grep -q RIVAL || fail "neither the conflict nor the refresh named the rival's change, and it is gone: $(by cat list | xargs)"
