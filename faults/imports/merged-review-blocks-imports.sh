#!/bin/bash
# A reviewed run is applied, its branch is merged on the git host too, and somebody edits the same file there. That branch has merged
# an export with the apply, so its import brings only the edit, as in 0.4. It ends `already_done` instead, however often it is tried.
# Breaks: docs/git.md, that an import goes through once the newest export has been merged.
# Cause: gateway/importreviewed.go refuses a review whose marker is set, even if the import's base has that landing.
# Repeats: 3 of 3. CONTROL=1 does not merge the review's branch.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
up
land 'seq 9 >f'
must by run --dry-run --id fix -- sed -i s/2/two/ f
must by export --git mirror
must by export --git mirror --run fix
must by apply fix
must git -C mirror checkout -f -b trunk branchyard
[ -n "${CONTROL:-}" ] || must git -C mirror merge --no-ff --no-edit run/fix
sed -i s/8/eight/ mirror/f; commit mirror edit
must by export --git mirror
must git -C mirror merge --no-edit branchyard

by import mirror --id sync || fail "the edit cannot be imported"
[ "$(by cat f | xargs)" = "1 two 3 4 5 6 7 eight 9" ] || fail "the file has: $(by cat f | xargs)"
must by revert sync
by apply fix --json | grep -q already_done || fail "reverting the import lets the run land again"
