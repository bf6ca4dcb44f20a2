#!/usr/bin/env bash
# With over 1,024 versions, an agent begins a branch at a commit from `git log FILE`, and takes a snapshot.
# A run from that should merge the branch. Git says "Could not read" of the old commit, and "refusing to merge unrelated histories".
# Breaks: docs/snapshots.md, a snapshot has "git's commits, index and stash".
# Cause (read): gitrepo/saved.go saves the trunk's commits, and not the chains of gitrepo/older.go.
# CONTROL=1 takes no snapshot.
# Lane: quiet
# shellcheck disable=SC2016 # the sandbox's shell expands these
. "$(dirname "$0")/../lib.sh"
. "$LIB/git.sh"
up
land 'echo bug > parser.c'
seq 1030 | timeout 120 xargs -P 8 -I{} "$BY" counter add filler 1 >/dev/null || exit 2
open_branch
must x 'git switch -c fix "$(git log -1 --format=%H parser.c)"; echo fixed > parser.c; git commit -am Fix; git switch main'
if [ -z "${CONTROL:-}" ]; then
	snapshot=$(by branch snapshot "$id") || exit 2
	open_branch --from "$snapshot"
fi
x 'git merge --no-edit fix; grep fixed parser.c' || fail "the branch could not be merged"
