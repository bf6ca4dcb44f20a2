#!/usr/bin/env bash
# The leader is cut off from the other sequencers while a few runs commit. A new leader lands those commits and acknowledges them. Seconds after the
# cut has healed, a branch that had read one of the changed files refreshes. It should be told. The refresh prints nothing, and the old content stays.
# Breaks: S2, S6; docs/agents.md, "A refresh sees every commit that was acknowledged before it".
# Cause (read): internal/sequencer/ledger/dispatch.go answers GetChanges with batches that are not committed, and cluster/invalidation/follower.go,
#   Run, keeps their index across the failover. So the gateway skips the new leader's first batches, and its screen says that nothing changed.
# Repeats: 4 of 4. CONTROL=1 makes no cut.
# Takes: 140 s
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 3 --stores 1 --gateways 1 --workers 1 --slots 40
for n in 1 2 3; do must by node stop sequencer-$n; cp "$BRANCHYARD_DIR/nodes/sequencer-$n.json" .; done
python3 "$LIB/farlinks.py" 0 sequencer-?.json >link.log 2>&1 &
MOCK=$!
for _ in $(seq 100); do grep -q ready link.log && break; sleep 0.1; done
pids=()
for n in 1 2 3; do
	"$BY" serve --config "$T/sequencer-$n.json" --data "$BRANCHYARD_DIR/data/sequencer-$n" >>"$BRANCHYARD_DIR/logs/sequencer-$n.log" 2>&1 &
	pids+=($!)
done
trap 'exec 2>/dev/null; rm -f "$T"/cut-*; timeout 10 "$BY" kill --tenant default >/dev/null; kill -9 $(running "${pids[@]}"); clean' EXIT
land 'for n in $(seq 0 13); do echo 0 > f$n; done'
# Another agent refreshes all the time, so the gateway follows the leader closely.
must by run --detach -- python3 -c '
import branchyard, time
branch = branchyard.Branch()
while True:
    branch.refresh()
    time.sleep(0.002)'
# Writer N changes its file, waits for the signal, and commits N hundredths of a second later.
cat >writer.py <<'END'
import os, sys, time
round, n = sys.argv[1:]
with open("f" + n, "w") as file:
    print(round, file=file)
open(f"/cache/ready-{round}-{n}", "w").close()
while not os.path.exists("/cache/go-" + round):
    time.sleep(0.005)
time.sleep(int(n) / 100)
os._exit(0)
END
for round in $(seq 8); do
	[ $SECONDS -lt 120 ] || break
	readers=()
	for n in $(seq 0 13); do
		readers+=("$(by branch open)")
		must by branch exec "${readers[n]}" -- sh -c "cat f$n; branchyard refresh"
		must by run --detach --id "writer-$round-$n" -- python3 -c "$(cat writer.py)" "$round" "$n"
	done
	for _ in $(seq 300); do
		find "$BRANCHYARD_DIR/data/worker-1" -name "ready-$round-*" >ready 2>/dev/null
		[ "$(wc -l <ready)" = 14 ] && break; sleep 0.1
	done
	cache=$(dirname "$(head -1 ready)")
	leader=$(by status --json | jq -r '.nodes[] | select(.leader) | .name')
	[ -n "${CONTROL:-}" ] || : >"cut-$leader"
	: >"$cache/go-$round"
	for n in $(seq 0 13); do must timeout 60 "$BY" receipt --wait "writer-$round-$n"; done
	rm -f cut-*
	sleep 2
	for n in $(seq 0 13); do
		[ "$(by cat f$n)" = "$round" ] || exit 2
		by branch refresh "${readers[n]}" >news && by branch exec "${readers[n]}" -- cat f$n >seen || exit 2
		[ "$(cat seen)" = "$round" ] || fail "seconds after f$n became $round, a refresh printed '$(cat news)', and the branch still reads $(cat seen)"
		by branch close "${readers[n]}" >/dev/null 2>&1
	done
done
echo ok
