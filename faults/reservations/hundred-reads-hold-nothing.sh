#!/usr/bin/env bash
# A run that loses once after reading a hundred or more paths holds all of them in its next attempt. CONTROL=1: it reads 200.
. "$(dirname "$0")/../lib.sh"
count=110; [ -z "${CONTROL:-}" ] || count=200
up
land "for n in \$(seq $count); do echo 0 >\$n; done"
must by run --detach --id reader -- sh -c "cat \$(seq $count) >/dev/null; echo attempt \$BRANCHYARD_ATTEMPT; sleep 60"
reaches() { for _ in $(seq 300); do by logs reader 2>&1 | grep -q "attempt $1" && return; sleep 0.1; done; false; }
must reaches 1; land 'echo 1 >1'; must reaches 2
by reservations | grep -q reader || fail "its second attempt holds nothing"
must by kill reader
