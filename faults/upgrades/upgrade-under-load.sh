#!/usr/bin/env bash
# A cluster of 0.6 is upgraded node by node while 0.6's command line and Python package keep it busy. No call fails, each effect
# lands once, no check is passed over, no build stays stale and a watch misses nothing. Backups taken on the way restore whole.
# With CASE=gateways-first the order is another, and every role is mixed at once. With CASE=new-program this version's
# command line does the work. With CASE=flood the last step meets more runs than the workers hold, so that they wait in the queue.
# With CASE=undone the operator goes back to 0.6 before the last step.
# Breaks, if it fails: docs/operations.md, "Upgrades".
# Other cases: new-program gateways-first undone flood
# Takes: 120 s
. "$(dirname "$0")/../lib.sh"
OLD=${BY_06:?} user=$BY_06 whole=()
[ "${CASE:-}" != new-program ] || user=$BY whole=(--overwrite)
# upgrade NODE restarts it with this version, and upgrade -NODE with 0.6.
upgrade() {
	local program=$BY; [[ $1 != -* ]] || program=$OLD
	must by node stop "${1#-}"; must "$program" node start "${1#-}"
}

if [ "${CASE:-}" = flood ]; then
	must taskset -cp "$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[:2], sep=",")')" $$
	must "$OLD" up --sequencers 1 --stores 1 --gateways 2 --workers 1 --allow-inline
	for node in store-1 sequencer-1 worker-1 gateway-1; do upgrade $node; done
	jq -nc '{format: "agent-trace/1", seed: 1, duration_ms: 2000, timeout_ms: 600000, tenants: [range(8) | {id: "t\(.)", weight: 1}]},
		(range(8000) | {id: "r\(.)", tenant: "t\(. % 8)", at_ms: (. / 4 | floor),
			steps: [{op: "burn", ms: (if . < 200 then 60 else 0 end)}, {op: "write", path: "out/\(.)", text: "done"}]})' >trace.jsonl
	# Half of the tenants' queues are at the old gateway.
	BRANCHYARD_ADDR=$(node_field gateway-1 http_address) BRANCHYARD_TOKEN=$(cat cluster/admin.token) \
		by bench --trace trace.jsonl --agents inline --json >report.json 2>bench.log
	jq -e '.committed == .offered and all(.violations[]; .kind == "fairness")' report.json >/dev/null ||
		fail "$(jq -c '{offered, committed, not_landed, violations}' report.json) $(tail -n 1 bench.log)"
	exit 0
fi

must git -C "$SRC" archive -o "$T/python.tar" 1cf97474 python; tar -xf python.tar
must "$OLD" up --gateways 2 --workers 2
land "printf 'out: src\n\tcat src >out\n' >Makefile; echo 0 >src; make; echo ok >conf; mkdir pairs; touch pairs/0-a"
printf '[[merge]]\npath = "conf"\nrule = "lines"\ncheck = "! grep bad conf"\n' >policy.toml; must "$OLD" policy set policy.toml
must "$OLD" tenant set red --required-check 'test ! -e bad'
# shellcheck disable=SC2016
must "$OLD" tenant set blue --required-check 'test -z "$(ls pairs | cut -d- -f1 | uniq -d)"'
red=$("$OLD" tenant token red) || exit 2

# Each of these does one piece of work, numbered $1, and adds 1 to the counter of its name.
repeated() { for _ in 1 2; do "$user" run --id "repeated-$1" -- branchyard counter add repeated 1 || return; done; }
applied() { "$user" run --dry-run --id "dry-$1" -- branchyard counter add applied 1 && "$user" apply "dry-$1"; }
queued() { "$user" run --queue --id "queued-$1" -- branchyard counter add queued 1 && "$user" receipt --wait "queued-$1"; }
resumed() {
	local snapshot
	snapshot=$("$user" run --dry-run -- sh -ec 'branchyard counter add resumed 1 >&2; branchyard snapshot') && "$user" run --from "$snapshot" -- true
}
built() {
	"$user" run -- sh -ec "make; echo $(($1 % 10)) >src" && "$user" run -- sh -ec 'make; cmp src out; branchyard counter add built 1'
}
checked() {
	rm -rf folder; mkdir folder; touch folder/bad; ! BRANCHYARD_TOKEN=$red "$user" import folder "${whole[@]}" || return
	rm folder/bad; echo bad >folder/conf; ! "$user" import folder "${whole[@]}" || return
	echo "ok $1" >folder/conf; "$user" import folder "${whole[@]}" && "$user" counter add checked 1
}
paired() { # each of two runs passes the check alone, so exactly one may land
	local half pids=() landed=0
	for half in a b; do "$user" run --tenant blue -- touch "pairs/$1-$half" & pids+=($!); done
	for half in "${pids[@]}"; do ! wait "$half" || landed=$((landed + 1)); done
	[ $landed = 1 ] && "$user" counter add paired 1
}
opened() {
	PYTHONPATH=python python3 -c '
from branchyard.cluster import Cluster
branch = Cluster.from_environment().open()
assert branch.exec("branchyard counter add opened 1").exit_code == 0
assert branch.commit().outcome == "committed"'
}
kinds=(repeated applied queued resumed built checked paired opened) loops=()
for kind in "${kinds[@]}"; do
	touch "$kind.done"
	for ((n = 1; ; n++)); do
		[ ! -e stop ] && [ -d "$T" ] || break
		if $kind $n >"$kind.log" 2>&1; then echo $n >>"$kind.done"; else { echo "$kind $n:"; cat "$kind.log"; } >>failed; fi
	done &
	loops+=($!)
done
"$user" watch --after 0 --json >watched 2>watch.log & MOCK=$!

has_done() { [ "$(wc -l <"$1.done")" -ge "$2" ]; }
nodes=(store-{1,2,3} sequencer-{1,2,3} worker-{1,2} gateway-{1,2}) backups=()
[ "${CASE:-}" != gateways-first ] || nodes=(gateway-1 worker-1 sequencer-{1,2} store-{1,2} gateway-2 worker-2 sequencer-3 store-3)
[ "${CASE:-}" != undone ] || nodes=(store-{1,2} sequencer-{1,2,3} worker-{1,2} gateway-1 -gateway-1 -worker-{1,2} -sequencer-{1,2,3} -store-{1,2})
for node in "${nodes[@]}"; do
	upgrade "$node"; wanted=()
	for kind in "${kinds[@]}"; do wanted+=("$kind $(($(wc -l <"$kind.done") + 1))"); done
	for pair in "${wanted[@]}"; do
		# shellcheck disable=SC2086 # it is split on purpose
		within 120 has_done $pair || { touch stop; fail "after $node, nothing is ${pair% *}: $(tail failed)"; }
	done
	case $node in worker-1 | gateway-1)
		least=$(wc -l <queued.done)
		"$user" backup "$node.backup" >backup.log 2>&1 || { touch stop; fail "after $node: $(cat backup.log)"; }
		backups+=("$node.backup:$least")
		;;
	esac
done
touch stop; wait "${loops[@]}"

[ ! -e failed ] || fail "$(head -n 20 failed)"
for kind in "${kinds[@]}"; do
	[ "$(by counter get "$kind")" = "$(wc -l <"$kind.done")" ] || fail "$(wc -l <"$kind.done") were $kind, and $(by counter get "$kind") landed"
done
by verify || fail "verify fails"
by log -n 0 --json | jq -r '.. | .version? // empty' | sort -nu >logged
saw_all() { jq -r .version watched | cmp -s - logged; }
within 30 saw_all || fail "the watch differs from the log: $(jq -r .version watched | diff - logged | head -n 5) $(cat watch.log)"
kill "$MOCK"; MOCK=
must by down
for backup in "${backups[@]}"; do
	export BRANCHYARD_DIR=$T/cluster-${backup%:*}
	up; by restore "${backup%:*}" || fail "$backup does not restore"
	[ "$(by counter get queued)" -ge "${backup#*:}" ] || fail "$backup lacks commits"
	by run -- sh -ec 'make; cmp src out' && by verify || fail "$backup restores wrongly"
	must by down
done
