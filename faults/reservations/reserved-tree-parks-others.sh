#!/usr/bin/env bash
# Shares outrank reservations: a holder that pushes another tenant below its share is aborted or killed. One tenant reserves the whole tree and
# sleeps. Another's four commits stay parked for as long as it lives, so that tenant gets none of its share for several windows of 10 s.
. "$(dirname "$0")/../lib.sh"
up; must by tenant set hog; must by tenant set quiet
land 'for i in 1 2 3 4; do echo 0 > f$i; done'
reserve=(--reserve '**'); [ -z "${CONTROL:-}" ] || reserve=()
must by run --detach --tenant hog --id hog --timeout 5m "${reserve[@]}" -- sleep 200
sleep 1
for i in 1 2 3 4; do must by run --detach --tenant quiet --id q$i -- sh -c "echo 1 > f$i"; done
for i in $(seq 30); do [ "$(by log --tenant quiet --json | jq '.commits | length')" = 4 ] && exit 0; sleep 1; done
by reservations
fail "after 30 s, $(by log --tenant quiet --json | jq '.commits | length') of the quiet tenant's 4 commits have landed"
