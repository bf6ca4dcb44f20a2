#!/usr/bin/env bash
# Forty tenants offer far more than the cluster can do. Workers must hold only a bounded part of that, and the rest must
# wait in the durable queue with none refused. A new run lands meanwhile, and the loss of a gateway loses no caller's answer.
# Cause: each tenant could queue 2,048 runs at each worker, and each waiting run cost calls of its own.
# CONTROL=1 offers too few to matter.
# Lane: quiet
. "$(dirname "$0")/../lib.sh"
must taskset -cp "$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[:2], sep=",")')" $$
must by up --sequencers 1 --stores 1 --gateways 2 --workers 1 --allow-inline
runs=12000; [ -z "${CONTROL:-}" ] || runs=200
# Only the first compute for long, so the backlog is as large on any machine, and is soon cleared.
jq -nc --argjson runs $runs '{format: "agent-trace/1", seed: 1, duration_ms: 4000, timeout_ms: 600000, tenants: [range(40) | {id: "t\(.)", weight: 1}]},
	(range($runs) | {id: "r\(.)", tenant: "t\(. % 40)", at_ms: (. * 4000 / $runs | floor),
		steps: [{op: "burn", ms: (if . < 200 then 60 else 0 end)}, {op: "write", path: "out/\(.)", text: "done"}]})' >trace.jsonl
by bench --trace trace.jsonl --agents inline --json >report.json 2>bench.log &
bench=$!
worker=$(node_field worker-1 http_address) most=0
look() {
	waiting=$(curl -s --noproxy '*' "http://$worker/metrics" | awk '$1 == "branchyard_worker_unadmitted_runs" { print $2 }')
	((waiting <= most)) || most=$waiting
	grep -q "^5s: $runs runs offered\|^[1-9][0-9]*s: $runs runs offered\|^checking" bench.log
}
await 120 look
[ -n "${CONTROL:-}" ] || ((most > 0)) || { echo "SETUP FAILED: the worker's metrics never showed a backlog"; exit 2; }
((most <= 5000)) || fail "$most runs waited at one worker"
by run --dry-run --tenant t7 -- true >new.log 2>&1 || fail "a new run failed beside the backlog: $(cat new.log)"
kill -9 "$(pid_of gateway-1)"
wait $bench
jq -e '.committed == .offered and all(.violations[]; .kind == "fairness")' report.json >/dev/null ||
	fail "$(jq -c '{offered, committed, not_landed, violations}' report.json) $(tail -n 1 bench.log)"
