#!/usr/bin/env bash
# An agent records the id of a tree, which stands for every file under it. A rival then changes one, and the run commits the old id.
# Breaks: B10, S1. CONTROL=1 asks with `git rev-parse`.
# Other cases: format written alias hook
. "$(dirname "$0")/../lib.sh"
. "$LIB/git.sh"
up
land 'mkdir api; echo one >api/schema'
case ${CONTROL:+control}${CASE:-} in
control*) ask='git rev-parse HEAD:api' ;;
'') ask='/usr/bin/git rev-parse HEAD:api' ;;
format) ask='git log -1 --format=%T' ;;
written) ask='git write-tree' ;;
alias) ask='git -c alias.id=write-tree id' ;;
hook) ask="printf '#!/bin/sh\ngit write-tree >/tmp/id' >.git/hooks/pre-commit; chmod +x .git/hooks/*; git commit --allow-empty -m Mine; cat /tmp/id" ;;
esac
open_branch
must x "$ask >tested"
land 'echo two >api/schema'
finish
fail "the id from $ask landed after a commit that changed api/schema"
