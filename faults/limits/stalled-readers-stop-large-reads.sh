#!/usr/bin/env bash
# Two people have a long output open in a pager, at a gateway of 512 MiB. Their tenant's other large reads were `unavailable` for as
# long as the pagers stayed open. The pagers must still get all of the output when they read on.
# Breaks: L8 (the limits at a gateway).
# Cause: an answer kept its memory until its client had read it, however long that took.
# CONTROL=1 opens no pager.
# Lane: quiet
. "$(dirname "$0")/../lib.sh"
. "$LIB/box.sh"
up
boxed 512 gateway-1
by run --id long -- sh -c 'head -c 6000000 /dev/urandom | base64' >/dev/null 2>&1 || exit 2
by logs long >whole 2>/dev/null || exit 2
pagers=()
[ -n "${CONTROL:-}" ] || for _ in 1 2; do
	exec {pager}< <(exec "$BY" logs long 2>/dev/null)
	must read -r -t 100 -u "$pager" _
	pagers+=("$pager")
done
timeout 60 "$BY" logs long >again 2>error || fail "logs: $(cat error)"
cmp again whole || fail "the third reader got other output"
for pager in "${pagers[@]}"; do
	cmp - <(tail -n +2 whole) <&"$pager" || fail "a pager that read on got other output"
done
