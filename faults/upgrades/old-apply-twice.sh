#!/usr/bin/env bash
# An apply takes effect once. One that the previous release made takes effect again after the upgrade.
. "$(dirname "$0")/../lib.sh"
new=$BY; [ -n "${CONTROL:-}" ] || BY=${BY_OLD:?set BY_OLD to the binary of eb55a06}
up
by run --dry-run --id kept -- branchyard counter add paid 5 >/dev/null 2>&1
must by apply kept
must by down; BY=$new; must by up
by apply kept >/dev/null 2>&1
[ "$(by counter get paid)" = 5 ] || fail "the counter is $(by counter get paid) after asking twice to add 5"
