#!/usr/bin/env bash
# A run that reserves opens a file that is named after a secret. `reservations` must mask it, as a receipt does. CONTROL=1: it opens another.
. "$(dirname "$0")/../lib.sh"
up; must by tenant set red --secret TOKEN=hunter2hunter2
name='$TOKEN'; [ -z "${CONTROL:-}" ] || name=plain
must by run --tenant red --detach --id holder --reserve held -- sh -c "echo >$name; echo opened; sleep 60"
for _ in $(seq 100); do by logs holder 2>&1 | grep -q opened && break; sleep 0.1; done
by reservations >listed; must by kill holder; must grep holder listed
! grep hunter2 listed || fail "the secret is listed"
