#!/usr/bin/env bash
# A dry run edits a source and builds, and a rival changes only a file that it did not read. Once it is applied, make must find nothing to do.
# With CASE=check the tenant's check is `make -q`, and with CASE=edited the output has a merge rule.
# Other cases: check edited
. "$(dirname "$0")/../lib.sh"
command -v make >/dev/null || exit 2
up
[ "${CASE:-}" != edited ] || printf '[[merge]]\npath = "out"\nrule = "lines"\n' | must by policy set -
land "printf 'out: a b\n\tcat a b >out\n' >Makefile; echo 1 >a; echo 1 >b; echo 1 >NEWS; make"
must by run --dry-run --id kept -- sh -ec 'echo edited >a; make'
for n in 2 3 4; do land "echo $n >NEWS"; sleep 0.5; done # the leader forgets the fork
must by tenant set default --allow-apply
[ "${CASE:-}" != check ] || must by tenant set default --required-check 'make -q'
by apply kept || fail "the apply was refused"
by run -- make -q || fail "the output is current, and make would build it again"
by verify >verify.log 2>&1 || fail "$(cat verify.log)"
