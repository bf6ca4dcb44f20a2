#!/usr/bin/env bash
# All three sequencers come back on old disks. The stores are ahead, so commits are refused, and must stay refused.
# Instead each new leader acknowledges some until a store's heartbeat reaches it. No store applies them, so they are lost.
# Breaks: D7 ("if a store is past the log's end, runs and commits are refused").
# Cause (read): sequencer/ledger/rollback.go kept the stores that are ahead only in the leader's memory, and a leader that
#   had followed another waited for no store.
# Repeats: 3 of 3. CONTROL=1 leaves out the elections.
. "$(dirname "$0")/../lib.sh"
data=$BRANCHYARD_DIR/data
must by up --gateways 1 --workers 1
land 'echo 1 > f'
must by down; mkdir old; cp -a "$data"/sequencer-* old; must by up
for n in $(seq 30); do must by context put "before$n" v; done
must by verify
must by down
rm -r "$data"/sequencer-*; mv old/* "$data"
timeout 10 "$BY" up >/dev/null 2>&1 # it may rightly refuse to serve
timeout -s KILL 60 "$BY" context put first v >put.log 2>&1 && fail "a commit was acknowledged before any election"
must grep 'log ends at version' put.log

for writer in 1 2 3; do
	for n in $(seq 3000); do
		[ ! -e stop ] || break
		timeout -s KILL 10 "$BY" context put "key$writer-$n" v >/dev/null 2>&1 && echo "key$writer-$n" >>acknowledged
	done &
done
for _ in 1 2 3; do
	leader=$(by status | awk '/, leader/ { print $1; exit }')
	[ -n "${CONTROL:-}" ] || by node stop "$leader"
	sleep 1
	timeout 10 "$BY" node start "$leader"
done
touch stop; wait
[ ! -e acknowledged ] || fail "a log that has gone back acknowledged $(wc -l <acknowledged) commits"
