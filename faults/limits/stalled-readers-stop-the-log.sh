#!/usr/bin/env bash
# A few people have a long output open in a pager, as with `branchyard logs ID | less`, at a gateway of 512 MiB.
# Their tenant's `log` should still show a history of one commit. It was `unavailable` for as long as the pagers stayed open.
# Breaks: L8 (the limits at a gateway).
# Cause: gateway/history.go and watch.go waited for 4 MiB of the pool for large reads, however small the page.
# CONTROL=1 opens no pager.
# Lane: quiet
. "$(dirname "$0")/../lib.sh"
. "$LIB/box.sh"
up
boxed 512 gateway-1
must by run --id long -- sh -c 'head -c 6000000 /dev/urandom | base64; echo 1 > note'
[ -n "${CONTROL:-}" ] || for _ in 1 2; do
	exec {pager}< <(exec "$BY" logs long 2>/dev/null)
	must read -r -t 100 -u "$pager" _
done
timeout 60 "$BY" log >log.txt 2>&1 || fail "log: $(cat log.txt)"
must grep note log.txt
echo ok
