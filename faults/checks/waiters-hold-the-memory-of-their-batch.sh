#!/usr/bin/env bash
# Two large agents wait in `submit` on a small worker. A run whose agent has exited takes them along in its batch, and then finds no memory
# for the check, since they hold it. They must not wait for it for ever.
# Lane: quiet
. "$(dirname "$0")/../lib.sh"
. "$LIB/box.sh"
. "$LIB/train.sh"
up; boxed 1024 worker-1
land 'mkdir src; echo first >src/base'
must by tenant set red --check-batch 8 --required-check 'echo checking; cat src/* >/dev/null
	while [ $BRANCHYARD_RUN = gate ]; do n=$((n + 1)); cat missing-$n 2>/dev/null; sleep 1; done'
start gate red 'echo 1 >src/gate'
await 60 is_checking gate
start small red 'echo 1 >src/small'
await 60 waits small
for id in large-1 large-2; do
	start $id red 'echo 1 >src/$BRANCHYARD_RUN
		python3 -c "import os; held = b\"x\" * (320 << 20); os.system(\"branchyard submit --mend\")"'
	await 60 waits $id
done
must by kill gate
all_ended() { [ "$(by runs --live --json | jq '.live | length')" = 0 ]; }
within 60 all_ended || fail "they wait for each other: $(by runs --live)"
for id in small large-1 large-2; do
	[ "$(receipt $id | jq -r .outcome)" = committed ] || fail "$(by receipt $id)"
done
