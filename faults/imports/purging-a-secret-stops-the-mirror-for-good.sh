#!/usr/bin/env bash
# A run commits a secret, and the mirror pushes it. A person purges it from the host with git filter-branch (filter-repo and BFG keep committers too)
# and a forced push. Should: blocked with a reason and a way out. Does: every round fails with "name the revision's base with --base", which
# mirror does not have, and goes on failing after the file is deleted in the workspace and the tip is imported with --base, when both sides are equal.
# Breaks: mirror --help (five reasons, each with a remedy); docs/git.md on forced pushes.
# Cause: gitbridge/exported.go, firstExport: a commit with other files and an export's committer is in doubt even under a revision that has since
#   been imported whole. Read. Plain imports need --base for ever too, as in 0.6.
# Repeats: 3 of 3. CONTROL=1 removes the file by a new commit.
. "$(dirname "$0")/../lib.sh"
g() { must git -C me "$@"; }
mirror() { by mirror "$T/host" --branch main --once --dir "$T/cache"; }
up; must git init --bare host; must git clone host me
echo 0 >me/a; commit me First; g push origin main; must mirror
land 'echo s >secret; echo 1 >b'; must mirror; g pull --ff-only
if [ -n "${CONTROL:-}" ]; then g rm secret; commit me Remove
else FILTER_BRANCH_SQUELCH_WARNING=1 g filter-branch --index-filter 'git rm -q --cached --ignore-unmatch secret' main; fi
g push --force origin main
mirror && exit 0
land 'rm -f secret'; must by import me --base HEAD^
mirror || fail "the mirror cannot go on, though both sides have: $(by ls | xargs)"
