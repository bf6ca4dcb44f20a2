#!/usr/bin/env bash
# A revert takes effect once. One that eb55a06 made takes effect again after the upgrade. CONTROL=1: this version makes the first too.
. "$(dirname "$0")/../lib.sh"
new=$BY; [ -n "${CONTROL:-}" ] || BY=$BY_OLD
up
must by run --id pay -- branchyard counter add paid 5
must by revert pay
must by down; BY=$new; must by up
by revert pay >/dev/null 2>&1
[ "$(by counter get paid)" = 0 ] || fail "the counter is $(by counter get paid) after asking twice to undo an increment of 5"
