#!/usr/bin/env bash
# A reviewer renames the one file that a run added, and the branch is imported. Should: the run lands once and whole, or is refused.
# Does: the file lands without the run's counter and with no marker, so `apply` lands the run again, and the file is there under both names.
# CASE=reapplied: the review is merged and reverted, that is imported, and the revert is reverted. The file lands, and the counter never does.
# Breaks: docs/git.md: "The changes land once", "The import also lands the run's counters".
# Cause: gitbridge/reviewed.go, judgeReview looks only at the review's own paths, so a rename reads as a rejection. In the other case the review is
#   under the base by then. Read.
# Repeats: 3 of 3 each. CONTROL=1 leaves out the rename, or the first import.
# Other cases: reapplied
. "$(dirname "$0")/../lib.sh"
g() { must git -C me "$@"; }
up; must git init me; echo 0 >me/a; commit me First
must by import me; must by export --git me; g merge --ff-only branchyard
must by run --dry-run --id fix -- sh -ec 'seq 30 >migration-7; branchyard counter add migrations 1'
must by export --git me --run fix; g merge --no-ff --no-edit run/fix
if [ "${CASE:-}" = reapplied ]; then
	g revert --no-edit -m 1 HEAD; [ -n "${CONTROL:-}" ] || must by import me; g revert --no-edit HEAD
elif [ -z "${CONTROL:-}" ]; then g mv migration-7 migration-8; commit me Renumber; fi
by import me || exit 0
n=$(by counter get migrations); by apply fix
[ "$n $(by ls | grep -c migration)" = '1 1' ] || fail "the import left the counter at $n, and after an apply the files are: $(by ls | xargs)"
