#!/usr/bin/env bash
# A source that a refresh brings in is newer than what was built without it, also if the agent found its sources by a search,
# if it lies in a new folder, and if the branch is saved before it builds again.
# CONTROL=1 builds with `make -B`.
# Other cases: git snapshot
. "$(dirname "$0")/../lib.sh"
up
list='find parts -type f'; [ "${CASE:-}" != git ] || list='git ls-files parts'
land "printf 'all.sql: \$(shell $list)\n\tcat \$^ > \$@\n' > Makefile; mkdir parts; echo a > parts/a; make"
branch=$(by branch open) || exit 2
must by branch exec "$branch" -- sh -ec 'echo mine >> parts/a; make'
land 'mkdir -p parts/new/deep; echo the rival > parts/new/deep/b'
must by branch exec "$branch" -- branchyard refresh
if [ "${CASE:-}" = snapshot ]; then
	snapshot=$(by branch snapshot "$branch") || exit 2
	must by run --from "$snapshot" -- make ${CONTROL:+-B}
else
	must by branch exec "$branch" -- make ${CONTROL:+-B}
	must by branch commit "$branch"
fi
by cat all.sql | grep -q 'the rival' || fail "make exited 0 after the refresh, but its output lacks the rival's file"
