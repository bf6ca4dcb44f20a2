#!/bin/bash
# The operator widens a tenant's write prefixes so that its open branch can land, and then commits it. The run ended for good,
# `aborted (forbidden)`: "tenant red may not change docs/a", which it may. It should land.
# CASE=check: a required check that would pass is set, and the commit ended `forbidden` without running it.
# Breaks: docs/tenants.md, "A run that they no longer allow at its commit ends `aborted`": this one is allowed.
# Cause: that of next-command-gets-a-withdrawn-secret.
# CONTROL=1 first makes a run, which brings the worker the new settings.
# Other cases: check
. "$(dirname "$0")/../lib.sh"
up
for n in 1 2 3 4 5; do
	if [ "${CASE:-}" = check ]; then
		before=(--required-check '') after=(--required-check true)
	else
		before=(--write-prefix web) after=(--write-prefix web --write-prefix docs)
	fi
	must by tenant set red "${before[@]}"
	id=$(by branch open --tenant red) || exit 2
	must by branch exec "$id" -- sh -c "mkdir -p docs; echo $n >docs/a"
	must by tenant set red "${after[@]}"
	[ -z "${CONTROL:-}" ] || must by run --tenant red --dry-run -- true
	by branch commit "$id" || fail "a commit that the tenant's settings allow did not land"
done
echo ok
