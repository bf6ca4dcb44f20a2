#!/usr/bin/env bash
# An agent edits a and builds, and a rival changes b. The next run's make must leave the output with both changes, whatever rules the files have.
# The output has a rule, and is applied. With CASE=refresh the agent rebuilds it alone, and refreshes. With CASE=tolerated, b has a rule that tolerates readers.
# Other cases: refresh tolerated
. "$(dirname "$0")/../lib.sh"
command -v make >/dev/null || exit 2
up
if [ "${CASE:-}" = tolerated ]; then rule='path = "b"\nreaders = "tolerate"'; else rule='path = "out"'; fi
printf '[[merge]]\nrule = "lines"\n%b\n' "$rule" | must by policy set -
land "printf 'out: a b\n\t(date +%%N; cat a b) >out\n' >Makefile; echo 1 >a; echo 1 >b; make"
if [ -z "${CASE:-}" ]; then
	must by run --dry-run --id kept -- sh -ec 'echo edited >a; make'
	land 'echo rival >>b'
	must by tenant set default --allow-apply; must by apply kept
else
	branch=$(by branch open) || exit 2
	must by branch exec "$branch" -- make -B
	land 'echo rival >>b'
	[ "$CASE" != refresh ] || must by branch exec "$branch" -- branchyard refresh
	by branch commit "$branch" || { must by branch exec "$branch" -- branchyard refresh; must by branch commit "$branch"; }
fi
land make
[ "$(by cat out | tail -n +2)" = "$(by cat a; by cat b)" ] || fail "make exited 0, and out is '$(by cat out | tail -n +2 | xargs)'"
by verify >verify.log 2>&1 || fail "$(cat verify.log)"
