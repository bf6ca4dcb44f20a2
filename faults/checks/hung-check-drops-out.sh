#!/usr/bin/env bash
# A check hangs. Those behind it land all the same, long before its time limit. They wait for longer than their own, which uses none of it.
# With "ahead", the check asks git nothing, so they first check on top of the hung change. That costs each one more check.
# Other cases: ahead
# Lane: quiet
# Takes: 15 s
. "$(dirname "$0")/../lib.sh"
. "$LIB/train.sh"
up
land 'mkdir src; for n in 1 2 3; do echo 0 >src/$n; done'
asks='git log -1 >/dev/null; '; [ -z "${CASE:-}" ] || asks=
must by tenant set red --required-check "$asks"'echo checking; if cat src/* | grep -q hang; then sleep 1000; fi'
start first red 'echo 1 >src/1'
landed_at_once first
start hung red 'echo hang >src/1'
await 60 is_checking hung
for n in 2 3; do must by run --detach --id "behind-$n" --tenant red --timeout 8s -- sh -c "echo 1 >src/$n"; done
within 60 waits behind-3 || fail "nobody waits: $(by runs)"
[ -n "${CASE:-}" ] || landed_at_once behind-{2,3}
for id in behind-{2,3}; do
	[ "$(receipt $id | jq -r '"\(.outcome) \(.conflict_aborts // 0)"')" = "committed 0" ] || fail "$id paid for the hung change: $(receipt $id)"
done
[ -n "$(live hung state)" ] || fail "the hung run has ended: $(receipt hung)"
