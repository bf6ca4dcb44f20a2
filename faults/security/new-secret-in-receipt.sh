#!/usr/bin/env bash
# Secrets are replaced by *** in receipts. The worker writes a run's summary with the settings of its last heartbeat, so a run that starts
# just after `tenant set --secret` has the secret in its receipt, and in `runs`, for ever. The control waits 2 s in between.
. "$(dirname "$0")/../lib.sh"
. "$LIB/tenants.sh"
up; shown=0
for i in 1 2 3 4 5; do
	must by tenant set red --secret "KEY=hunter2-$i"
	[ -z "${CONTROL:-}" ] || sleep 2
	must by run --tenant red --id "r$i" -- echo --key "hunter2-$i"
	! by receipt "r$i" --json | grep -q hunter2 || shown=$((shown + 1))
done
by runs
[ $shown = 0 ] || fail "$shown of 5 receipts show the secret"
