#!/bin/bash
# A drained worker has an idle open branch, and no other worker is up to take it. A command starts in the branch, and then another
# worker does. The branch should move once that command has ended. It moved after 5 s, and the command was killed.
# Breaks: docs/open-branches.md, "`node remove` moves each branch too, once no command is running in it".
# Cause (read): worker/move.go waited for the branch to be idle only once, before its first offer.
# CONTROL=1 starts the other worker before the drain.
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers 2
must by node stop worker-2
id=$(by branch open) || exit 2
[ -z "${CONTROL:-}" ] || must by node start worker-2
timeout 100 "$BY" node remove worker-1 & removal=$!
for _ in $(seq 600); do
	[ -n "$(running $removal)" ] || break
	! grep -rqs --include='*.log' 'could not be moved yet' "$BRANCHYARD_DIR" || break
	sleep 0.1
done
exec {output}< <(exec "$BY" branch exec "$id" -- sh -c 'echo begun; sleep 12; echo kept >file')
must read -r -t 100 -u "$output" _
[ -n "${CONTROL:-}" ] || must by node start worker-2
cat <&"$output"
wait $removal || fail "node remove did not end"
must by branch commit "$id"
[ "$(by cat file)" = kept ] || fail "the command was cut short"
