#!/bin/bash
# Every worker is cut off from the stores alike, so none is at fault, and their work should wait for the network.
# But if workers join meanwhile, as an autoscaler makes them, the old worker is given up, and its open branch is killed.
# The new workers have never reached a store either.
# Breaks: Z7, docs/operations.md ("A node loses work only while another of its role is sound").
# Cause (read): a new worker is Ready before it has reached any store, and needs 8 looks to say that it is cut off (cluster/storeclient
# WatchReach). For that long sequencer/ledger/health.go observe takes it for sound, and nodes.go heartbeat lets the others' leases run out.
# Needs root, `unshare`, `setpriv` and `nft`.
# Repeats: 3 of 3. CONTROL=1 leaves out the joiners.
. "$(dirname "$0")/../lib.sh"
. "$LIB/hosts.sh"

found --shards 12 --sequencers 10.9.0.1:7100,10.9.0.2:7110,10.9.0.3:7120 --stores 10.9.0.1:7200,10.9.0.2:7210,10.9.0.3:7220 \
	--gateways 10.9.0.4:7300 --workers 10.9.0.5:7400
BRANCHYARD_JOIN_TOKEN=$(by node token) || exit 2; export BRANCHYARD_JOIN_TOKEN
id=$(by branch open --timeout 10m) || exit 2
must by branch exec "$id" -- sh -c 'echo "hours of work" >notes'

block worker-1 store-1 store-2 store-3
must eventually 30 is worker-1 stalled
for i in 1 2 3; do
	GID[spot-$i]=$((6000 + i)); block spot-$i store-1 store-2 store-3
	[ -n "${CONTROL:-}" ] || join spot-$i 10.9.0.1$i 75${i}0
	sleep 5
done
heal
eventually 60 is worker-1 up
timeout 60 "$BY" branch commit "$id" -m notes || fail "the open branch was killed, though no worker could reach the stores"
echo ok
