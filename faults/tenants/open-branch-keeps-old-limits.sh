#!/usr/bin/env bash
# A required check must pass in each of a tenant's branches before it lands, and writes must be under its prefixes. A branch that was opened
# before they were set lands with neither, for as long as a day. CONTROL=1 opens the branch afterwards.
. "$(dirname "$0")/../lib.sh"
up
landed=
for limit in --required-check=false --write-prefix=docs; do
	name=t$RANDOM; must by tenant set $name
	[ -n "${CONTROL:-}" ] || id=$(by branch open --tenant $name) || exit 2
	[ -n "${CONTROL:-}" ] || must by branch exec "$id" -- true
	must by tenant set $name $limit; sleep 4
	[ -z "${CONTROL:-}" ] || id=$(by branch open --tenant $name) || exit 2
	by branch exec "$id" -- sh -c "echo x > $name" </dev/null
	by branch commit "$id"
	! by cat $name >/dev/null 2>&1 || landed+=" $limit"
done
[ -z "$landed" ] || fail "a write made 4 s after the limit was set landed in spite of:$landed"
