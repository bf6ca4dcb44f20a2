#!/usr/bin/env bash
# An agent marks a new file with `git add -N src/new.c` (the usual way to see it in `git diff`), unstages its notes with `git reset -- '*.md'`,
# and tidies up with `git clean -fd`. In a clone that removes nothing. In a run the reset silently cuts the index off at src/: every tracked
# file from there on shows as a staged deletion and as untracked, so `git clean` deletes src/, tests/ and vendor/, new file and all,
# and the run commits that with exit 0.
# Breaks: docs/git.md, "/workspace is a clone of the trunk". Committed files that the agent never named are deleted, and its own new file is lost.
# Cause (read, in part): a wildcard makes git expand the sparse index that gitshim/environment.go (`sparseSettings`) imposes. Git 2.39 then makes it
# sparse again by its cached tree, which is invalid for a directory that has an intent-to-add entry, and loses the rest. gitrepo/index.go, `compare`,
# takes the missing entries for deletions.
# Repeats: 3 of 3. CONTROL=1 uses `git add` without -N.
. "$(dirname "$0")/../lib.sh"
up
land 'mkdir docs src tests vendor; for f in docs/a.md src/a.c tests/t.sh vendor/v.c; do echo $f > $f; done'
flag=-N; [ -z "${CONTROL:-}" ] || flag=
timeout 60 "$BY" run -- sh -ec "echo new > src/new.c; git add $flag src/new.c; git reset -q -- '*.md'; git status --short; git clean -fd" ||
	{ echo "refused, which loses nothing"; exit 0; }
for file in tests/t.sh vendor/v.c src/a.c src/new.c; do
	by cat "$file" >/dev/null 2>&1 || fail "$file is gone from the workspace, which now has: $(by ls | xargs)"
done
