#!/usr/bin/env bash
# A program that checks each object's hash should be able to read a run's repository. It cannot: the id of a directory that a run
# has changed is made up. libgit2 fails as this clone does. CONTROL=1 leaves every directory as it was imported.
. "$(dirname "$0")/../lib.sh"
up; must git init repo; mkdir repo/dir; echo 1 >repo/dir/f; commit repo First; must by import repo
[ -n "${CONTROL:-}" ] || land 'echo 2 >dir/f'
by run -- git clone -q file:///workspace /tmp/copy || fail "the workspace cannot be cloned"
