#!/bin/bash
# A store is added to each of three zones, and their firewall lets nobody in. They can call out, so they copy shards and take the places of sound replicas.
# Some shards then have only one replica that anybody reaches, and commits that need them wait for ever, while `status` shows every store `up`.
# The shards should stay where they work, or move back.
# Breaks: Z9 ("`node add` works while commits flow"), Z6, Z7.
# Cause (read): a store's health is only its own progress (sequencer/ledger/health.go watchShards, shards.go caughtUp).
# When every worker says that it cannot reach a shard, the workers are shown as stalled, and nothing is held against the stores.
# Needs root, `unshare`, `setpriv` and `nft`.
# Repeats: 3 of 3. CONTROL=1 leaves out the firewall.
# Takes: 70 s
. "$(dirname "$0")/../lib.sh"
. "$LIB/hosts.sh"

found --shards 24 --sequencers 10.9.0.1:7100,10.9.0.2:7110,10.9.0.3:7120 --stores 10.9.0.1:7200@east,10.9.0.2:7210@west,10.9.0.3:7220@north \
	--gateways 10.9.0.1:7300 --workers 10.9.0.1:7400,10.9.0.2:7410
land 'head -c 200000 /dev/urandom >first'
must by node add store 10.9.0.4:7230@east; must by node add store 10.9.0.5:7240@west; must by node add store 10.9.0.6:7250@north
[ -n "${CONTROL:-}" ] || must nft 'add table inet cut; add chain inet cut out { type filter hook output priority 0; }; add rule inet cut out tcp dport { 7230, 7240, 7250 } drop'
serve store-4; serve store-5; serve store-6
spread() { by status --json | jq -e '[.shards[].replicas[]] | all(.state == "serving") and (map(select(.node >= "store-4")) | length) >= 33' >/dev/null; }
eventually 60 spread
runs=() stuck=0
for i in $(seq 16); do timeout 90 "$BY" run -- sh -ec "mkdir d$i; head -c 200000 /dev/urandom >d$i/f" >/dev/null 2>&1 & runs+=($!); done
for pid in "${runs[@]}"; do wait "$pid" || stuck=$((stuck + 1)); done
by status
[ $stuck = 0 ] || fail "$stuck of 16 runs have not landed in 90 s, though the three old stores are sound"
echo ok
