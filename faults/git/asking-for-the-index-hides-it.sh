#!/usr/bin/env bash
# A script asks where the index is, with `git rev-parse --git-path index`, as tools that take checkpoints do. From then on .git/index does not exist for any
# program: `cp` of it fails, and /usr/bin/git or a library sees an empty index, so every tracked file is a staged deletion and untracked.
# `/usr/bin/git clean -fd` then deletes the whole workspace, and the run commits that. A bare word "index", as in `git diff index` for a folder of that name, does the same.
# Breaks: docs/git.md, "Programs that open .git themselves, or run /usr/bin/git, see the same repository".
# Cause (read): worker/branch/gitdir.go, `supply`, answers the sandbox's own git that there is no .git/index, and the kernel keeps that negative entry for everyone.
# Repeats: 3 of 3. CONTROL=1 asks for the path of the hooks.
. "$(dirname "$0")/../lib.sh"
up
land 'mkdir src; echo a > src/a.c; echo hello > README'
name=index; [ -z "${CONTROL:-}" ] || name=hooks
timeout 60 "$BY" run -- sh -ec "git rev-parse --git-path $name; echo junk > junk; /usr/bin/git clean -fd" || fail "the run failed"
by cat src/a.c >/dev/null || fail "git clean deleted tracked files, and that landed"
