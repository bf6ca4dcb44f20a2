#!/bin/bash
# A live run whose tenant's write prefixes are narrowed ends `forbidden` "and keeps its changes", so that the operator can review
# them, or widen the prefix and apply. None is kept, not even those inside the new prefix.
# CASE=run is an ordinary run, in place of an open branch.
# Breaks: X10; docs/tenants.md, "This setting, the write prefixes and the required check also bind runs that have already started.
#   A run that they no longer allow at its commit ends `aborted` with the reason `forbidden`, and keeps its changes."
# CONTROL=1 sets --dry-runs-only in place of the prefix.
# Other cases: run
. "$(dirname "$0")/../lib.sh"
up
must by tenant set red
work='mkdir web docs; echo work >web/a; echo work >docs/a'
if [ "${CASE:-}" = run ]; then
	must by run --tenant red --id job --detach -- sh -ec "$work; echo ready; until [ -e /cache/go ]; do sleep 0.05; done"
	for _ in $(seq 1200); do by logs job 2>/dev/null | grep -q ready && break; sleep 0.05; done
else
	must by branch open --tenant red --id job
	must by branch exec job -- sh -ec "$work"
fi
if [ -n "${CONTROL:-}" ]; then must by tenant set red --dry-runs-only; else must by tenant set red --write-prefix web; fi
must by run --tenant red --dry-run -- touch /cache/go # the worker has the new settings
[ "${CASE:-}" = run ] || by branch commit job
by receipt job --wait --json >ended.json
[ "$(jq -r .reason ended.json)" = forbidden ] || { cat ended.json; exit 2; }
by diff job | grep -q '^+work' || fail "the run ended forbidden, and changes_kept is $(jq .changes_kept ended.json)"
echo ok
