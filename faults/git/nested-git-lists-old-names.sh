#!/usr/bin/env bash
# An agent has run `git status`. Another run then adds src/c.c, and the agent's branch moves up to that version, as it does unasked.
# The agent commits, and its post-commit hook writes MANIFEST from `git ls-tree -r --name-only HEAD src`. That git lists the names from before
# the other run's commit, while the read is recorded as of after it. So the run lands, with no conflict, a MANIFEST that lacks src/c.c.
# The same goes for `git archive` and `git ls-files --deduplicate`, and for any git under an alias (the case `alias`).
# Breaks: promise 2, and docs/git.md: `ls-tree` depends on "the names that it lists".
# Cause (read): gitrepo/calls.go, `open`: `readNames` searches the branch's snapshot, but `catchUp` is skipped if `c.Nested`, and nothing compares
# the names with those at the repository's older version.
# Repeats: 3 of 3. CONTROL=1 runs the same line from the shell, after `git commit`.
# Other cases: alias
. "$(dirname "$0")/../lib.sh"
up
land 'mkdir src; echo a > src/a.c; echo src/a.c > MANIFEST'
id=$(by branch open --timeout 2m) || exit 2
x() { by branch exec "$id" -- sh -ec "$1" </dev/null; }
must x 'echo b > src/b.c; git add src/b.c; git status'
land 'echo c > src/c.c; branchyard context put landed yes'
sleep 1 # a branch that has just looked at the head does not look again at once
must x 'branchyard context get landed'
list='git ls-tree -r --name-only HEAD src > MANIFEST'
if [ -n "${CONTROL:-}" ]; then
	work="git commit -qm 'Add b'; $list"
elif [ "${CASE:-}" = alias ]; then
	work="git commit -qm 'Add b'; git config alias.files 'ls-tree -r --name-only HEAD'; git files src > MANIFEST"
else
	work="mkdir -p .git/hooks; printf '#!/bin/sh\n%s\n' '$list' > .git/hooks/post-commit; chmod +x .git/hooks/post-commit; git commit -qm 'Add b'; grep -q b.c MANIFEST"
fi
x "$work" || { echo "refused, or a conflict"; exit 0; }
by branch commit "$id" || { echo "the commit was turned back"; exit 0; }
by cat MANIFEST | grep -qx src/c.c || fail "the run listed src after src/c.c had landed, and committed the manifest: $(by cat MANIFEST | xargs)"
