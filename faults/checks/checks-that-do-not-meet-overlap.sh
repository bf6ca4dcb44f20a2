#!/usr/bin/env bash
# A check reads only the package that its run changed. While one goes on, a rival for its package waits, with no sandbox, and `runs`
# says for whom. A run in another package does not wait. A kill lets the rival go on.
# Lane: quiet
. "$(dirname "$0")/../lib.sh"
. "$LIB/train.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers 1 --slots 2
land 'mkdir a b; echo 0 | tee a/1 a/2 b/1'
# The slow check keeps reading new paths, so its turn does not lapse.
check='echo checking; dir=$(dirname "$(git diff --name-only HEAD~1)"); n=0; cat "$dir"/* >/tmp/all
	while grep -q slow /tmp/all && [ ! -e "missing-$n" ]; do n=$((n + 1)); sleep 3; done'
must by tenant set red --required-check "$check"
start slow red 'echo slow >a/1'
await 60 is_checking slow
start rival red 'echo 1 >a/2'
within 60 waits rival || fail "the rival does not wait: $(by runs)"
by runs | grep -q '^rival .* waiting (place 2, behind slow) ' || fail "runs does not show the rival's place: $(by runs)"
start apart red 'echo 1 >b/1'
landed_at_once apart
[ "$(live rival waits_for)" = slow ] || fail "the run in another package landed only once the rival had stopped waiting"
must by kill slow
landed_at_once rival
