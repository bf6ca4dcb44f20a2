#!/usr/bin/env bash
# A file of the workspace never turns into scratch. But when committed files that .gitignore matches are renumbered, so that each takes the
# name of the next, the last is taken for a backup. The run exits 0, and the workspace has one file fewer.
# Breaks: docs/agents.md, "A file that was already in the workspace does not become scratch by being moved". Its exception is worded
# widely enough to cover this, but is meant for backups, and nothing here is one.
# Cause (read): internal/worker/branch/lineage.go `supersedes` takes any file at the old path for a later version of the one that left it.
# Repeats: 3 of 3. CONTROL=1 leaves out .gitignore.
. "$(dirname "$0")/../lib.sh"
up
land 'mkdir golden; echo one >golden/1.out; echo two >golden/2.out'
[ -n "${CONTROL:-}" ] || land 'echo "*.out" >.gitignore'
land 'cd golden; mv 2.out 3.out; mv 1.out 2.out'
[ "$(by cat golden/2.out) $(by cat golden/3.out)" = 'one two' ] || fail "the run committed, and golden/3.out is gone"
