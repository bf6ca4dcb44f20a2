#!/usr/bin/env bash
# Each check reads what the other runs change. They take turns, so each is checked once and none is aborted, and a bad change among
# them costs nothing more. The check asks git, so none is made ahead. In 0.5, four rivals took ten checks. The second round adds files in new folders, on a tenant that is known.
# Lane: quiet
. "$(dirname "$0")/../lib.sh"
. "$LIB/train.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers 2
land 'mkdir src; for n in 1 2 3 4 5; do echo 0 >src/$n; done'
must by tenant set red --required-check 'echo checking; git log -1 >/dev/null; text=$(find src -type f -exec cat {} +); sleep 1; ! echo "$text" | grep -q bad'
start edit-1 red 'echo 1 >src/1'
start bad red 'echo bad >src/5'
for n in 2 3 4; do start "edit-$n" red "echo 1 >src/$n"; done
landed_at_once edit-{1..4}
[ "$(receipt bad | jq -r .reason)" = check_failed ] || fail "the bad change did not fail its check"
for n in 1 2 3 4; do start "add-$n" red "mkdir src/new-$n; echo 1 >src/new-$n/file"; done
landed_at_once add-{1..4}
