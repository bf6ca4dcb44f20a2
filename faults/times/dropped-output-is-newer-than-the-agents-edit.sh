#!/usr/bin/env bash
# The branch's own writes are the newest. An agent edits a.src, builds, and then adds a line to NEWS. A rival changes the recipe and builds.
# The refresh drops the agent's output, and shows the rival's as NEWER than the agent's edit of a.src, which it lacks. The agent does as it
# was told and builds again. make finds nothing to do, and the run commits the edit beside an output without it.
# This is the other side of source-edited-after-the-build-stays-old: one write to any other file turns a dropped output into a "source".
# Breaks: docs/sandbox.md, "the branch's own writes are the newest".
# CONTROL=1 adds the line to NEWS before the build. With CASE=log the later write is to an ignored log.
# Other cases: log
. "$(dirname "$0")/../lib.sh"
command -v make >/dev/null || exit 2
up
land "printf 'out: a.src\n\t(echo v1; cat a.src) > out\n' > Makefile; echo colour > a.src; echo start > NEWS; echo build.log > .gitignore; make"
other='echo fixed >>NEWS'
[ "${CASE:-}" != log ] || other='echo done >>build.log'
work="make; $other"
[ -z "${CONTROL:-}" ] || work="$other; make"
branch=$(by branch open) || exit 2
must by branch exec "$branch" -- sh -ec "echo color >a.src; $work"
land 'sed -i s/v1/v2/ Makefile; make -B'
must by branch exec "$branch" -- sh -ec 'branchyard refresh; make'
must by branch commit "$branch"
out=$(by cat out) || exit 2
[ "$out" = $'v2\ncolor' ] || fail "make exited 0, but a.src is '$(by cat a.src)' and out ends in '${out##*$'\n'}'"
