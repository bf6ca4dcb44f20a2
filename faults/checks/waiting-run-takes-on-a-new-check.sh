#!/usr/bin/env bash
# The required check is replaced while a run waits for its turn. The run is held to the new one, and is not refused for that.
# Lane: quiet
. "$(dirname "$0")/../lib.sh"
. "$LIB/train.sh"
up
land 'mkdir src; echo 0 | tee src/1 src/2'
must by tenant set red --required-check 'cat src/* >/tmp/all; echo checking; n=0; while [ ! -e "missing-$n" ] && grep -q slow /tmp/all; do n=$((n + 1)); sleep 1; done'
start slow red 'echo slow >src/1'
await 60 is_checking slow
start behind red 'echo 1 >src/2'
await 60 waits behind
must by tenant set red --required-check 'echo checking anew'
must by kill slow
landed_at_once behind
grep -q 'checking anew' behind.log || fail "it ran the old check"
