#!/usr/bin/env bash
# A client's gateway restarts, so it sends its run again to the other, waits there a while, and leaves. Later, with both gateways
# up, the run's worker crashes. The run must start again: the second gateway had the request and was never lost.
# Instead it is killed, worker_lost, after one attempt. An orderly restart of the first gateway is enough.
# Breaks: R4 ("They restart once ... even without their client"), R6 and docs/guarantees.md ("every gateway that had the request is lost too").
# Cause (read): gateway/execute.go, resolve, stands by after an error only if e.worker is set, which it is not for a request that
#   was found live. Nor does standby.go, handOverAll, pass on the requests whose clients are still attached.
# Repeats: 3 of 3. CONTROL=1 has the client stay at the second gateway.
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 1 --gateways 2 --workers 2
first=$(node_field gateway-1 http_address) second=$(node_field gateway-2 http_address)
send() {
	# shellcheck disable=SC2016 # the agent expands it
	curl -s -o /dev/null -m "$2" -H "Authorization: Bearer $(cat "$BRANCHYARD_DIR/admin.token")" -H 'Content-Type: application/json' \
		"http://$1/branchyard.v1.Branchyard/Run" \
		-d '{"spec":{"id":"job","command":["sh","-c","[ $BRANCHYARD_ATTEMPT != 1 ] || sleep 100; touch f"]},"resent":'"$3}"
}
send "$first" 60 false &
for _ in $(seq 100); do
	worker=$(by runs --json | jq -r '.. | objects | select(.id? == "job") | .worker')
	[ -z "$worker" ] || break
	sleep 0.2
done
sleep 1
must by node stop gateway-1; wait
must by node start gateway-1
if [ -n "${CONTROL:-}" ]; then send "$second" 60 true & else send "$second" 3 true; fi
sleep 3
must kill -9 "$(node_field "$worker" pid)"; sleep 0.5; must by node start "$worker"
receipt=$(timeout 90 "$BY" receipt --wait --json job)
[ "$(jq -r .outcome <<<"$receipt")" = committed ] || fail "the run was not started again: $(jq -c '{reason, attempts, detail}' <<<"$receipt")"
