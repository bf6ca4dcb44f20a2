#!/usr/bin/env bash
# A short commit does not wait for a long run that lost once after reading hundreds of files at a time.
# Lane: quiet
. "$(dirname "$0")/../lib.sh"
up
mkdir files; for n in $(seq 600); do echo 0 >"files/$n"; done
must by import files
must by run --detach --id reader --timeout 5m -- sh -c 'cat $(seq 600) >/dev/null; echo attempt $BRANCHYARD_ATTEMPT; sleep 1000'
reaches() { for _ in $(seq 600); do by logs reader 2>&1 | grep -q "attempt $1" && return; sleep 0.1; done; false; }
must reaches 1; land 'echo 1 >1'; must reaches 2
by reservations | grep -q reader || fail "its second attempt holds nothing"
lands_if_short 60 -- sh -c 'echo fixed >2' || { by reservations; fail "the commit waited for a minute"; }
must reaches 3
must by kill reader
