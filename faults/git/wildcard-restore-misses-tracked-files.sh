#!/usr/bin/env bash
# An agent makes a new file tools/new.c, and then runs `git restore '*.c'` (or `git checkout HEAD -- '*.c'`). Git exits 0 for that in any clone that tracks a
# .c file. In a run it exits 1 with "pathspec '*.c' did not match any file(s) known to git", and errors about ':(top,literal,exclude)src', which the agent
# never typed. With a second pathspec, as here, the edit that was to be discarded stays, and lands.
# Breaks: docs/git.md, "/workspace is a clone of the trunk".
# CONTROL=1 names the new file tools/new.txt.
. "$(dirname "$0")/../lib.sh"
up
land 'mkdir src; echo code > src/main.c; echo old > Makefile'
new=tools/new.c; [ -z "${CONTROL:-}" ] || new=tools/new.txt
by run -- sh -c "mkdir tools; echo x > $new; echo experiment > Makefile; git restore '*.c' Makefile; echo git exited \$?" || exit 2
[ "$(by cat Makefile)" = old ] || fail "git restore failed, and the discarded edit landed"
