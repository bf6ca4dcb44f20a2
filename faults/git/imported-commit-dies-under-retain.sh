#!/usr/bin/env bash
# An open branch has used git when `retain` collects the version of an import. The imported history is still there, and a new run can show it.
# In the branch, `git log -p` dies with "unable to read tree".
# Breaks: docs/git.md, `retain` only makes the dropped versions one commit.
# Cause (read): gitrepo/directory.go, identify: a folder that is as it was imported has its true id, and is then served from the workspace at that version.
# CONTROL=1 first uses git after the collection.
. "$(dirname "$0")/../lib.sh"
. "$LIB/git.sh"
up
must git init project; mkdir project/src; echo one >project/src/file; commit project first; must by import project
land 'echo two >> src/file'
open_branch
[ -n "${CONTROL:-}" ] || must x 'git log'
must by retain 1
collected=
for _ in $(seq 120); do
	must by counter add versions 1
	if by cat src/file --at 1 2>&1 | grep -q 'older than the history'; then collected=yes; break; fi
	sleep 0.5
done
[ -n "$collected" ] || exit 2
must by branch refresh "$id"
x 'git log -p' >log 2>&1 || fail "git log -p: $(tail -n 1 log)"
grep -qx +one log || fail "the imported commit's patch is missing"
