#!/usr/bin/env bash
# Checks run on top of a change that then drops out. One run's passes only because of that change, and must not land. Another's fails only
# because of it, and must. Neither agent runs again.
# Lane: quiet
. "$(dirname "$0")/../lib.sh"
. "$LIB/train.sh"
up
land 'mkdir src; echo 0 | tee src/base src/needs src/hates src/slow'
must by tenant set red --required-check 'cat src/* >/tmp/all; echo checking
	n=0; while [ "$BRANCHYARD_RUN" = slow ] && [ ! -e "missing-$n" ]; do n=$((n + 1)); sleep 1; done
	case $BRANCHYARD_RUN in needs) grep -q feature /tmp/all ;; hates) ! grep -q feature /tmp/all ;; esac'
start first red 'echo 1 >src/base'
landed_at_once first
start slow red 'echo feature >src/slow'
await 60 is_checking slow
for id in needs hates; do
	start $id red "echo working; echo 1 >src/$id"
	await 60 is_checking $id
	await 60 eval "[ \"\$(live $id state)\" = waiting ]"
done
by logs hates 2>&1 | grep -q 'checking ahead' || { echo "SETUP FAILED: it was not checked ahead"; exit 2; }
must by kill slow
[ "$(receipt needs | jq -r .reason)" = check_failed ] || fail "a change landed on a check that saw one which never did: $(receipt needs)"
[ "$(receipt hates | jq -r '"\(.outcome) \(.conflict_aborts // 0)"')" = "committed 0" ] || fail "a run paid for another's change: $(receipt hates)"
[ "$(cat needs.log hates.log | grep -c ^working)" = 2 ] || fail "an agent ran again"
