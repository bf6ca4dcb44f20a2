#!/usr/bin/env bash
# The branch's own writes are the newest. An agent looks at an output, edits its source and builds, by way of an ignored object file.
# A rival builds with no change to any source, which puts another date in the output. The refresh drops the agent's output, takes it for a
# source of the object file, and shows the rival's as NEWER. make finds nothing to do, and the edit commits beside an output without it.
# Breaks: docs/sandbox.md, "the branch's own writes are the newest". Cause (traced): worker/branch/times_arrival.go, mayFeed.
# CONTROL=1 has the rival change the Makefile too.
. "$(dirname "$0")/../lib.sh"
command -v make >/dev/null || exit 2
up
land "printf 'out: a.o Makefile\n\t(date +%%N; cat a.o) >out\na.o: a.src\n\tcat a.src >a.o\n' >Makefile; echo colour >a.src; echo a.o >.gitignore; make"
branch=$(by branch open) || exit 2
must by branch exec "$branch" -- sh -ec 'cat out; echo color >a.src; make'
if [ -z "${CONTROL:-}" ]; then land make; else land 'echo >>Makefile; make'; fi
must by branch exec "$branch" -- sh -ec 'branchyard refresh; make'
must by branch commit "$branch"
out=$(by cat out) || exit 2
[ "${out##*$'\n'}" = color ] || fail "make exited 0, but a.src is '$(by cat a.src)' and out ends in '${out##*$'\n'}'"
