#!/usr/bin/env bash
# Only runs that need a lost shard wait. Two such runs with --max-attempts 1 keep both of a worker's sandboxes, and a run that needs none does not start.
# Breaks: D12 (internal/store/doc.go: "A run that lacks them waits, and the others go on").
# Cause (read): internal/worker/lifecycle/outage.go, interruptible. An attempt that may not be stopped keeps its slot.
# Fix: let it give up the slot and keep its sandbox, as far as the worker's memory allows.
# Repeats: 3 of 3. CONTROL=1 gives them six attempts.
# Lane: quiet
. "$(dirname "$0")/../lib.sh"
. "$LIB/nodes.sh"
must by up --sequencers 1 --stores 6 --gateways 1 --workers 1 --slots 2
land 'for n in $(seq 60); do mkdir d$n; echo $n >d$n/f; done'
# Lose the three stores of one shard, which must not be that of the top folder.
for shard in 0 1; do
	stores=$(by status --json | jq -r ".shards[$shard].replicas[].node")
	for store in $stores; do must by node stop --kill "$store"; done
	timeout 5 "$BY" ls >/dev/null 2>&1 && break
	for store in $stores; do must by node start "$store"; done
done
lost='' sound=''
for n in $(seq 60); do
	if timeout 3 "$BY" cat "d$n/f" >/dev/null 2>&1; then sound=d$n/f; else lost=d$n/f; fi
	[ -z "$lost" ] || [ -z "$sound" ] || break
done
[ -n "$lost" ] && [ -n "$sound" ] || exit 2
# A run's id lies in a shard too.
ids=()
for n in $(seq 40); do
	timeout 3 "$BY" receipt "run-$n" 2>&1 | grep -q 'no run' && ids+=("run-$n")
	[ ${#ids[@]} -lt 4 ] || break
done
must timeout 90 "$BY" run --id "${ids[0]}" -- sh -c "echo first >>$sound"
attempts=1; [ -z "${CONTROL:-}" ] || attempts=6
for id in "${ids[@]:1:2}"; do must by run --detach --id "$id" --max-attempts $attempts -- cat "$lost"; done
sleep 2
timeout 60 "$BY" run --id "${ids[3]}" -- sh -c "echo second >>$sound" && exit 0
by runs
fail "a run that needs no lost shard waited for 60 s behind two that do"
