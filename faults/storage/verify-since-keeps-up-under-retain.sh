#!/bin/bash
# Promised: each `verify --since` can go on from the version that the one before proved, even if that is the oldest that is kept.
# Together they prove every commit once. A version that is gone, or has not come, is refused by name.
# That a verify holds its version for 10 s, however little `retain` keeps, needs a fake clock: see internal/gateway/verifying_test.go.
# Breaks, if it fails: docs/operations.md, "Verify".
# Takes: 10 s
. "$(dirname "$0")/../lib.sh"
up
must by retain 5
add() { for _ in 1 2 3 4 5; do must by counter add n 1; done; }
is_gone() { add; ! by ls --at 1; }
await 60 is_gone
by verify --since 1 2>err && fail "a version that is gone was verified"
grep -q 'version 1 is no longer kept' err || fail "$(cat err)"
by verify --since 999999 2>err && fail "a version that has not come was verified"
grep -q 'no version 999999 yet' err || fail "$(cat err)"
has_passed() { ! by ls --at "$1"; }
by verify --json >report 2>err || fail "$(cat report err)"
for _ in 1 2; do
	proved=$(jq .version report)
	add
	await 120 has_passed $((proved - 1))
	by verify --since "$proved" --json >report 2>err || fail "since $proved: $(cat report err)"
	jq -e --argjson proved "$proved" '.ok and .commits == 5 and .version == $proved + 5 and .replicas > 0' report >/dev/null || fail "$(cat report)"
done
echo ok
