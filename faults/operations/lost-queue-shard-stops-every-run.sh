#!/bin/bash
# The three stores of one shard are down, and it has the key that says whether any queue has changed. Nothing is queued.
# A run that needs no lost shard should go on, as in 0.4. Every new run waits instead.
# Breaks: D12 (internal/store/doc.go: "A run that lacks them waits, and the others go on").
# Cause: gateway/durable.go, lookUpQueued, reads that key if its last read is 2 s old, and fails with it.
# Repeats: 3 of 3. CONTROL=1 stops no store. With CASE=restart the gateway starts during the loss, and so has never read the queue.
# Other cases: restart
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 6 --gateways 1 --workers 1 --shards 2
land 'echo 1 >f'
# Of two shards, the first has that key and the second the top folder and the run's id.
[ -n "${CONTROL:-}" ] || for store in $(by status --json | jq -r '.shards[0].replicas[].node'); do must by node stop --kill "$store"; done
patience=60
[ "${CASE:-}" != restart ] || { must by node stop --kill gateway-1; must by node start gateway-1; patience=15; }
sleep 3 # so that the gateway's last read is too old
must timeout -s KILL 60 "$BY" cat f
timeout -s KILL $patience "$BY" run --id sound -- sh -c 'echo 2 >f' || fail "a run that needs no lost shard did not land"
