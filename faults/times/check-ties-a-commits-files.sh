#!/usr/bin/env bash
# One commit builds, and then edits the source again. A later run's check must build the output again, as a plain run would, before it tests that.
# With CASE=current the commit built last, and the check's make must find nothing to do.
# Other cases: current
. "$(dirname "$0")/../lib.sh"
command -v make >/dev/null || exit 2
up
land "printf 'out: src\n\tcp src out\n' >Makefile; echo 1 >src; make; echo 2 >src; ${CASE:+make}"
for n in 1 2 3; do land "echo $n >NEWS"; done
must by tenant set default --required-check "${CASE:+make -q && }make && cmp src out"
by run -- sh -c 'echo 4 >NEWS' || fail "the check's make misjudged the output"
