#!/usr/bin/env bash
# The workspace has over 1,024 versions. An agent finds with `git log FILE` (or blame) the commit that brought a bug, starts a branch there, fixes
# the bug and merges that into main. Only its fix should land. But the id that git gave it is of a commit that is no ancestor of HEAD in any other command,
# so the merge takes the old commits for new work, and silently brings back a file that another run deleted long ago. The run commits that.
# Likewise `merge-base --is-ancestor ID HEAD` says no, `branch --contains ID` says nothing, and `git log ID..HEAD -- FILE OTHER` lists that very commit and older ones.
# Breaks: docs/git.md: "/workspace is a clone of the trunk", ids differ only "between runs", and git does not take back other runs' commits unasked (`git_undo`).
# Cause (read): gitrepo/older.go, `graftOlder`, makes a separate chain of commits, with its own ids, for each set of paths, and grafts it for one command only.
# Repeats: 3 of 3. CONTROL=1 has 10 further versions in place of 1,030.
# Lane: quiet
# shellcheck disable=SC2016 # the sandbox's shell expands these
. "$(dirname "$0")/../lib.sh"
up
must git init project; echo hello > project/README; commit project first; must by import project
land 'echo bug > parser.c; echo "password=1" > leaked.conf'
land 'rm leaked.conf'
count=1030; [ -z "${CONTROL:-}" ] || count=10
seq "$count" | timeout 120 xargs -P 8 -I{} "$BY" counter add filler 1 >/dev/null || exit 2
timeout 60 "$BY" run -- sh -ec '
	git switch -qc fix "$(git log -1 --format=%H -- parser.c)"
	echo fixed > parser.c; git commit -qam "Fix the parser"
	git switch -q main; git merge --no-edit -X theirs fix' || { echo "refused"; exit 0; }
! by cat leaked.conf 2>/dev/null || fail "the merge of a one-line fix brought back leaked.conf, which version 3 deleted"
