#!/usr/bin/env bash
# An agent and a pull request each append the same line to a file under `append`. The import must conflict, even if the files are then equal.
# Otherwise one of the two additions is gone.
# CASE=count: the same for two bumps of one count under `keys`, which "conflict" everywhere else.
# Breaks: docs/git.md, "Adding the same line on both sides under append or changelog is a conflict".
# CONTROL=1 has the agent add a second line too.
# Other cases: count
. "$(dirname "$0")/../lib.sh"
up
printf '[[merge]]\npath = "NEWS"\nrule = "append"\n[[merge]]\npath = "counts"\nrule = "keys"\n' >policy.toml; must by policy set policy.toml
must git init p; echo first >p/NEWS; echo builds=5 >p/counts; commit p first; must by import p
file=NEWS change='echo "- Bump dependencies" >> NEWS'; [ "${CASE:-}" != count ] || file=counts change='sed -i s/5/6/ counts'
land "$change${CONTROL:+; echo other=1 >> $file}"
by cat $file >before
(cd p && sh -c "$change"); commit p 'Another change'
by import p || exit 0
! by cat $file | cmp -s - before || fail "the import succeeded, and its change to $file is not there"
