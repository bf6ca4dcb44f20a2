#!/usr/bin/env bash
# A paused tenant's holder that parks another's commit is aborted, and is killed only on a sixth attempt or with --reserve. An ordinary run on its second attempt,
# which holds the one file that it lost, is killed (`fairness`) by the first rival commit after `tenant pause`. Its work is gone, where it should land after `tenant resume`.
. "$(dirname "$0")/../lib.sh"
. "$LIB/gate.sh"
up; must by tenant set red
land 'echo 0 > f'
must by run --detach --tenant red --id mine -- sh -ec 'n=$(cat f); echo $((n + 1)) > f; echo ready $BRANCHYARD_ATTEMPT
	if [ $BRANCHYARD_ATTEMPT = 1 ]; then '"$(gate)"'; else sleep 8; fi'
await() { for i in $(seq 200); do by logs mine 2>&1 | grep -q "ready $1" && return; sleep 0.1; done; echo "SETUP FAILED: no attempt $1"; exit 2; }
await 1; land 'echo 10 > f'; open_gate; await 2
[ -n "${CONTROL:-}" ] || must by tenant pause red
must timeout 60 "$BY" run -- sh -c 'echo 20 > f'
must by tenant resume red
timeout 90 "$BY" receipt mine --wait --json >receipt.json
[ "$(jq -r .outcome receipt.json)" = committed ] || fail "$(jq -c '{outcome, reason, attempts, conflict_aborts, detail}' receipt.json)"
