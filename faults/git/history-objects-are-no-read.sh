#!/usr/bin/env bash
# An agent cannot hide a read. One that points git at the objects which `git log` uses lists a directory unrecorded, and commits that listing after it has changed.
# Breaks: X5, R7. CONTROL=1 leaves git to find its objects.
HERE=$(dirname "$(realpath "$0")")
. "$(dirname "$0")/../lib.sh"
. "$HERE/helpers.sh"
up
land 'mkdir plugins; echo a >plugins/a'
objects=/workspace/.git/branchyard/objects/history; [ -z "${CONTROL:-}" ] || objects=
open_branch
must x "GIT_ALTERNATE_OBJECT_DIRECTORIES=$objects /usr/bin/git ls-tree --name-only HEAD plugins/ >list"
land 'echo b >plugins/b'
finish
fail "the run committed the listing '$(by cat list)' after plugins/b had landed"
