#!/usr/bin/env bash
# A lone sequencer comes back on a disk that lacks one commit, and its log grows past the stores' before they start.
# Commits must be refused with the reason, and a backup must work, since that is the way out. Instead both hang.
# Breaks: D7 ("runs and commits are refused, but backup works").
# Cause (read): a shard that refuses the log stays at its index. Reads of receipts waited for the leader's, and
#   store/reads.go answered none until the shard had caught up.
# Repeats: 3 of 3. CONTROL=1 starts it on its newest disk.
. "$(dirname "$0")/../lib.sh"
disk=$BRANCHYARD_DIR/data/sequencer-1
must by up --sequencers 1 --stores 3 --gateways 1 --workers 1
land 'echo 1 > f'
must by run --dry-run -- sh -ec 'touch g; branchyard snapshot'
must by node stop sequencer-1; cp -a "$disk" old; must by node start sequencer-1
land 'echo 2 > f'
must by verify
must by node stop sequencer-1
must by down
[ -n "${CONTROL:-}" ] || { rm -r "$disk"; mv old "$disk"; }
must by node start sequencer-1
for _ in $(seq 20); do must by node start gateway-1; must by node stop gateway-1; done # each is logged
timeout 10 "$BY" up >/dev/null 2>&1 # it may rightly refuse to serve

timeout -s KILL 60 "$BY" context put key v >put.log 2>&1
[ -n "${CONTROL:-}" ] || grep -q 'log ends at version' put.log || fail "a commit was not refused with the reason: $(cat put.log)"
timeout -s KILL 60 "$BY" backup saved >backup.log 2>&1 || fail "no backup: $(cat backup.log)"
grep -q '1 file' backup.log && grep -q '1 snapshot' backup.log || fail "the backup is not whole: $(cat backup.log)"
