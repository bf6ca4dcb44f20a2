#!/bin/bash
# While two of a shard's three replicas are down, commits that write a body to it wait until one returns, and losing a store kills no import whose client stays.
# An agent's run does wait. An import is killed after two minutes, as `worker_lost`, though no worker or gateway was lost. Its id is then used up.
# Breaks: R3, R6 (which lists every cause of worker_lost), D12, docs/guarantees.md ("What stalls").
# Cause (read): gateway/importpart.go, stage: stagePatience bounds the whole staging, whether it waits for a shard or makes slow progress.
#   The same timer killed a 12 MB import through a gateway with a link of 8 Mb/s (seen once).
# Repeats: 2 of 2. It takes over two minutes. CONTROL=1 brings the stores back after 20 s.
# Takes: 140 s
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 3 --gateways 1 --workers 1
land 'echo 1 > f'
mkdir folder; head -c 100000 /dev/urandom >folder/file
must by node stop store-1
must by node stop store-2
timeout 190 "$BY" import folder --prefix new --id mine >import.log 2>&1 & pid=$!
outage=135; [ -z "${CONTROL:-}" ] || outage=20
for _ in $(seq $outage); do [ -z "$(running $pid)" ] || sleep 1; done
must by node start store-1
must by node start store-2
wait $pid || fail "$(tail -n 1 import.log)"
