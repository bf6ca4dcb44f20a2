#!/usr/bin/env bash
# `git status` should show what will land. New files at an imported submodule's path are not shown, `git add -A` passes over them and
# `git commit` says "nothing to commit", yet they land. (A check does see them.) Release 0.4 shows them.
# Breaks: G1 and G2. (A lead of this round.)
# Cause: probably the submodules that trees take from the notes since the fix of log-says-a-submodule-was-deleted
#   (internal/worker/history/gitrepo; not traced).
# Repeats: 3 of 3. CONTROL=1 has no submodule.
. "$(dirname "$0")/../lib.sh"
up
must git init repo; echo 1 >repo/f; must git -C repo add f
[ -n "${CONTROL:-}" ] || must git -C repo update-index --add --cacheinfo 160000,1111111111111111111111111111111111111111,lib
must git -C repo commit -m one; must by import repo
shown=$(by run -- sh -c 'mkdir -p lib; echo x > lib/a.c; git add -A; git status --short' 2>/dev/null)
by cat lib/a.c >/dev/null 2>&1 || exit 0
[ -n "$shown" ] || fail "git status showed nothing, and lib/a.c landed"
