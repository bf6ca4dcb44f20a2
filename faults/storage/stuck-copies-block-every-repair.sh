#!/bin/bash
# Five stores. store-3 is restarted, and misses one wide commit. Before it is back, store-1 and store-2 go down and stay down.
# The few shards that are on exactly those three must wait for one of the two, which alone have that commit's bodies.
# Should happen: every OTHER shard has a whole replica up, and is copied after 30 s. Commits to it then land again.
# Does happen: copies of the waiting shards take a store's four places, can never catch up, and are never given up.
# Repair then stops, and 29 to 48 shards that are down to one replica take no file's commit, for good. Sound stores turn `stalled` too,
# and 13 to 40 of 40 reads got no answer.
# Breaks: Z4: "shards are copied after 30 s ... a stuck one blocks no other repair". D12: only runs that need an unreachable shard wait.
# Cause (read): sequencer/placement/next.go, `hasSource`, takes any replica that is up for a source, so `continueJoin` counts the copy
# against `joinsPerStore`. sequencer/ledger/health.go, `watchShards`, excuses the joiner since no replica advances, so nothing ends the copy.
# And store/follow.go, `apply`, sets aside only one stuck shard at a time, for 500 ms, so several of them hold back the store's whole feed.
# Repeats: 3 of 3. CONTROL=1 lets store-3 catch up before the other two go down.
# The set-up must end within the 30 s after which store-3's shards are copied.
# CASE=late waits for those copies, and fails: journal/bugs/stuck-copies-stall-the-last-stores.md.
# Other cases: late
# Lane: quiet
# Takes: 200 s
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 5 --gateways 1 --workers 1 --shards 240
by status --json | jq -c '[.shards[] | select([.replicas[].node] | sort == ["store-1", "store-2", "store-3"]) | .shard]' >waiting.json
must by node stop store-3
land 'for i in $(seq 1500); do mkdir d$i; head -c 8192 /dev/urandom > d$i/f; done'
is_copying() { by status --json | jq -e 'any(.shards[].replicas[]; .state == "joining")'; }
[ "${CASE:-}" != late ] || await 90 is_copying
[ "${CONTROL:-}" != 1 ] || must by node start store-3
must by node stop --kill store-1; must by node stop --kill store-2
[ "${CONTROL:-}" = 1 ] || timeout 5 "$BY" node start store-3 >/dev/null 2>&1

# short N counts the other shards that have fewer than N replicas on the stores that run.
short() {
	by status --json | jq --slurpfile waiting waiting.json --argjson n "$1" '[.shards[] | select(.shard | IN($waiting[0][]) | not)
		| select([.replicas[] | select(.state == "serving" and (.node | IN("store-1", "store-2") | not))] | length < $n)] | length'
}
echo "$(jq length waiting.json) shards must wait. Of the others, $(short 2) lack a majority"
end=$((SECONDS + 150))
while [ $SECONDS -lt $end ]; do
	[ "$(short 2)" != 0 ] || { echo "ok after $((SECONDS + 150 - end)) s"; exit 0; }
	sleep 2
done
by status | grep -E 'store-|shards'
for i in $(seq 40); do (timeout 15 "$BY" counter add "ticks$i" 1 >/dev/null 2>&1 && touch "landed$i") & done; wait
for i in $(seq 40); do (timeout 15 "$BY" cat "d$i/f" >/dev/null 2>&1 && touch "read$i") & done; wait
echo "a tenth of the shards must wait. Of 40 counter commits $(compgen -G 'landed*' | wc -l) landed, and of 40 reads $(compgen -G 'read*' | wc -l) were answered"
by status --json | jq -r '.shards[] | select(any(.replicas[]; .state == "joining")) | "shard \(.shard): \([.replicas[] | "\(.node) \(.state)"] | join(", "))"'
fail "150 s after the loss, $(short 2) shards that have a whole replica up still lack a majority"
