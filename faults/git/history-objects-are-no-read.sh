#!/usr/bin/env bash
# An agent cannot hide a read. One that points git at the objects which `git log` uses lists a directory unrecorded, and commits that listing after it has changed.
# Breaks: X5, R7. CONTROL=1 leaves git to find its objects.
# In `index` it takes the names from the index that the worker has made for git.
# Other cases: index
. "$(dirname "$0")/../lib.sh"
. "$LIB/git.sh"
up
land 'mkdir plugins; echo a >plugins/a'
objects=/workspace/.git/branchyard/objects/history; [ -z "${CONTROL:-}" ] || objects=
open_branch
list="GIT_ALTERNATE_OBJECT_DIRECTORIES=$objects /usr/bin/git ls-tree --name-only HEAD plugins/"
[ "${CONTROL:-}${CASE:-}" != index ] || list="touch plugins/mine; git add plugins/mine; grep -ao 'plugins/[a-z]*' .git/branchyard/index"
must x "$list >list"
land 'echo b >plugins/b'
finish
fail "the run committed the listing '$(by cat list)' after plugins/b had landed"
