#!/usr/bin/env bash
# A store of 0.5 does not keep the mark of a built file. So no commit has one until every node is upgraded, and the replicas stay equal.
. "$(dirname "$0")/../lib.sh"
command -v make >/dev/null || exit 2
OLD=$(realpath "${BY_05:?set BY_05 to the binary of 0.5}")
must "$OLD" up --sequencers 1 --stores 3 --gateways 1 --workers 1
upgrade() { for node; do must by node stop "$node"; must by node start "$node"; done; }
upgrade store-1 store-2 sequencer-1 worker-1 gateway-1
land "printf 'out: src\n\tcat src >out\n' >Makefile; echo 1 >src; make"
land 'chmod +x out'
by verify >verify.log 2>&1 || fail "with a store of 0.5: $(cat verify.log)"
upgrade store-3
stays_stale() { land 'make -B; echo more >>src'; land 'chmod 600 out'; land 'chmod 644 out'; ! by run -- make -q >/dev/null 2>&1; }
within 30 stays_stale || fail "after the upgrade, a chmod still makes a stale output current"
by verify >verify.log 2>&1 || fail "$(cat verify.log)"
