#!/usr/bin/env bash
# A rival appends to NEWS, which an open branch has not read. The agent then commits its own edit with `git commit .`. Git takes the rival's line into the
# agent's commit. After a second append and a refresh, that commit is rebased and has the line twice. `git reset --hard` writes it, and the duplicate lands.
# Breaks: M5; docs/git.md, `commit` depends on "the files that it has changed", and origin/main moves "when the agent uses a file that has changed since".
# CONTROL=1 commits with -a.
# Other cases: wildcard
. "$(dirname "$0")/../lib.sh"
up
printf '[[merge]]\npath = "NEWS"\nrule = "append"\n' >policy.toml; must by policy set policy.toml
land 'echo first > NEWS; echo one > code'
x() { by branch exec mine -- sh -ec "$1" </dev/null; }
what=.; [ -z "${CASE:-}" ] || what="'*'"; [ -z "${CONTROL:-}" ] || what=-a
must by branch open --id mine
must x 'git status'
land 'echo second >> NEWS; branchyard message send go now'
must x 'branchyard message receive go --wait 30s' # this only moves the branch up, as any later look at a file may
must x "echo two >> code; git commit -qm mine $what"
land 'echo third >> NEWS'
must by branch refresh mine
x 'git status --short; echo experiment >> code; git reset --hard'
by branch commit mine || exit 0
got=$(by cat NEWS | xargs)
[ "$got" = 'first second third' ] || fail "the agent never edited NEWS, which is now: $got"
