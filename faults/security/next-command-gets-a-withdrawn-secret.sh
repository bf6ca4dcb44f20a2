#!/bin/bash
# A command of an open branch that is sent after `tenant set` has returned must get the new settings, as a new run does.
# The fault: for up to half a second it still got a withdrawn secret. CASE=prefix: it read files outside the new read prefix.
# Breaks: docs/tenants.md, "each command of an open branch gets the current secrets".
# Cause: the worker used its own copy of the configuration, which comes with its next heartbeat.
# CONTROL=1 first makes a run, which brings the worker the new settings.
# Other cases: prefix
. "$(dirname "$0")/../lib.sh"
up
land 'mkdir web private; echo page >web/a; echo hidden >private/a'
for _ in 1 2 3 4 5; do
	must by tenant set red --secret KEY=hunter2 --read-prefix ''
	id=$(by branch open --tenant red) || exit 2
	must by branch exec "$id" -- true
	must by tenant set red --secret '' --read-prefix web
	[ -z "${CONTROL:-}" ] || must by run --tenant red --dry-run -- true
	if [ "${CASE:-}" = prefix ]; then
		! by branch exec "$id" -- cat private/a || fail "a command that was sent after the prefix was set read private/a"
	else
		! by branch exec "$id" -- printenv KEY || fail "a command that was sent after the secret was withdrawn has it"
	fi
	by branch close "$id" >/dev/null 2>&1
done
echo ok
