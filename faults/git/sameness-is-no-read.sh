#!/usr/bin/env bash
# An agent that is told that api/ is as in v1 has read api/. A rival then changes a file there, and the run still commits on that answer.
# Breaks: B10, S1; docs/git.md, "`diff` of the present with an older commit, or a directory's id from `rev-parse` or a listing".
# Cause (read): gitshim/targets.go, comparedPaths, takes an option's value for the path that is compared. For dirs, traits.go takes
# `ls-tree -d` to show no ids. For reset, stdin and real, no word of the sandbox's git names what is compared.
# Repeats: 2 of 2 each. CONTROL=1 asks with a plain `git diff v1`.
# Other cases: dirs reset stdin real
# shellcheck disable=SC2016 # the sandbox's shell expands these
. "$(dirname "$0")/../lib.sh"
. "$LIB/git.sh"
up
mkdir -p p/api; echo one >p/api/schema; echo x >p/readme; must git init p; commit p first; must git -C p tag v1
echo y >p/readme; commit p second; must by import p
case ${CONTROL:+control}${CASE:-} in
control*) same='! git diff --name-only v1 | grep api/' ;;
'') same='! git diff --name-only --diff-algorithm histogram v1 | grep api/' ;;
dirs) same='[ "$(git ls-tree -d v1 api)" = "$(git ls-tree -d HEAD api)" ]' ;;
reset) same='git reset --soft v1; ! git status --short | grep api/' ;;
stdin) same='! echo $(git rev-parse HEAD v1) | git diff-tree --stdin -r --name-only | grep api/' ;;
real) same='[ "$(/usr/bin/git rev-parse v1:api)" = "$(/usr/bin/git rev-parse HEAD:api)" ]' ;;
esac
open_branch
must x "$same && echo 'api is as in v1' >verdict"
land 'echo two >api/schema'
finish
fail "'$(by cat verdict)' landed after a commit that changed api/schema"
