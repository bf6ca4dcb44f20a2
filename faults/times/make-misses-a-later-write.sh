#!/usr/bin/env bash
# A later write must have a later time than any output that was built before it, or `make` keeps a stale one.
#   slow  a run writes the source, and commits only after another run has built from the old one
#   once  one run builds, changes the source and builds again, all within a second
# CONTROL=1 builds with `make -B`.
# Other cases: once
. "$(dirname "$0")/../lib.sh"
up
land "printf 'sum: src\n\tsha256sum src > sum\n' > Makefile; echo 0 > src; make"
build="make ${CONTROL:+-B}"
if [ "${CASE:-slow}" = slow ]; then
	branch=$(by branch open) || exit 2
	must by branch exec "$branch" -- sh -c 'echo slow >> src'
	land 'rm sum'; land make
	must by branch commit "$branch"
	land "$build"
else
	land "for i in 1 2 3 4 5 6; do echo \$i >> src; $build; sha256sum -c sum || echo \$i >> stale; done"
	! by cat stale 2>/dev/null || fail "make said that its output was up to date, right after the source had changed"
fi
[ "$(by cat src | sha256sum | cut -c1-64)" = "$(by cat sum | cut -c1-64)" ] || fail "make exited 0 and the run committed, but sum is not that of src"
