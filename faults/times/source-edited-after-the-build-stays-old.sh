#!/usr/bin/env bash
# After a refresh or repair, a changed file is newer than whatever the agent built from it. That fails if the agent's LAST write was to
# that file: it builds, and then edits the source (or only runs a formatter that leaves the same bytes, with CASE=format). A rival changes
# the source. After the refresh the rival's content is OLDER than the output of the former content, make finds nothing to do, and the run
# commits the stale output. With CASE=repair the same happens to `--repair make`. With CASE=scratch the output is ignored and is run as
# a test, which passes on the old code.
# Breaks: docs/sandbox.md, "After a refresh or repair, a changed file is newer than whatever the agent built from it".
# CONTROL=1 leaves out the last write to b.src.
# With CASE=later the source was last committed after its output, and is taken for one.
# Other cases: format repair scratch later
. "$(dirname "$0")/../lib.sh"
command -v make >/dev/null || exit 2
up
[ "${CASE:-}" != scratch ] || land 'echo out >.gitignore'
land "printf 'out: a.src b.src\n\tcat a.src b.src > out\n' > Makefile; echo colour > a.src; echo first > b.src; make"
[ "${CASE:-}" != later ] || land 'echo second >b.src'
case ${CASE:-} in
format | repair) last="sed -i 's/ *\$//' b.src" ;;
*) last='echo my edit >b.src' ;;
esac
[ -z "${CONTROL:-}" ] || last=true
work="echo color >a.src; make; $last"
if [ "${CASE:-}" = repair ]; then
	branch=$(by branch open --repair make) || exit 2
else
	branch=$(by branch open) || exit 2
fi
must by branch exec "$branch" -- sh -ec "$work"
land 'echo the rival >b.src'
[ "${CASE:-}" = repair ] || must by branch exec "$branch" -- sh -ec 'branchyard refresh; make'
if [ "${CASE:-}" = scratch ]; then
	out=$(by branch exec "$branch" -- cat out) || exit 2
else
	must by branch commit "$branch"
	out=$(by cat out) || exit 2
fi
[ "$out" = $'color\nthe rival' ] || fail "make exited 0, but b.src is '$(by cat b.src)' and out ends in '${out##*$'\n'}'"
