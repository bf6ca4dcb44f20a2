#!/bin/bash
# The quotas of the tenant `default` do not bind the operator's reverts and typed calls. Its --max-timeout kills the operator's
# revert of another tenant's commit (`time_limit`), and its --max-reads aborts the operator's `append` (CASE=reads).
# The limits here are tiny, to stand for a locked-down `default` and a large revert.
# Breaks: docs/tenants.md, "The operator's typed calls, imports, reverts ... its pause and quotas do not bind them", where the quotas
#   are "live runs, bytes, reads, time, ...".
# CONTROL=1 leaves default's quotas alone.
# Other cases: reads
. "$(dirname "$0")/../lib.sh"
up
must by tenant set red
printf '[[merge]]\npath = "*.txt"\nrule = "lines"\n' >policy.toml
must by policy set policy.toml
land 'for i in $(seq 300); do seq 9 >$i.txt; done; seq 400000 >long.txt'
must by run --id bad --tenant red -- sh -c 'sed -i 2s/.*/x/ *.txt'
land 'sed -i 8s/.*/y/ *.txt'
if [ "${CASE:-}" = reads ]; then
	[ -n "${CONTROL:-}" ] || must by tenant set default --max-reads 1
	by append notes line || fail "default's read quota stopped the operator's typed call"
else
	[ -n "${CONTROL:-}" ] || must by tenant set default --max-timeout 10ms
	by revert bad || fail "default's time limit stopped the operator's revert"
fi
echo ok
