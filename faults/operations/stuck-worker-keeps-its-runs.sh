#!/usr/bin/env bash
# One of two workers is cut off from the stores while it has runs, and still reaches the gateway. They must start again on the other,
# and not wait for their time limit. With CASE=disk its disk hangs instead. With CASE=all both are cut off for 25 s, and no run may be lost.
# Needs root, `unshare`, `setpriv` and `nft`. CONTROL=1: nothing is cut.
# Other cases: disk all
. "$(dirname "$0")/../lib/netns.sh"
. "$(dirname "$0")/../lib.sh"
d=$BRANCHYARD_DIR/data/worker-2
trap 'heal; fsfreeze -u "$d" 2>/dev/null; by down >/dev/null 2>&1; umount -l "$d" 2>/dev/null; clean' EXIT
must by up --sequencers 1 --stores 1 --gateways 1 --workers 2
if [ "${CASE:-}" = disk ]; then
	must by node stop worker-2; truncate -s 1G disk; must mkfs.ext4 -q disk; must mount -o loop disk "$d"; must by node start worker-2
fi
[ "${CASE:-}" != all ] || restart_as 5002 worker-1
restart_as 5002 worker-2
land 'for i in $(seq 8); do echo 0 >f$i; done'
note_ports
case ${CONTROL:+control}${CASE:-} in
disk) must fsfreeze -f "$d" ;;
'' | all) block 5002 store-1 ;;
esac
for i in $(seq 8); do by run --json --timeout 60s -- sh -c "cat f$i; echo 1 >f$i; touch /cache/$i" >"receipt-$i.json" 2>/dev/null & done
[ "${CASE:-}" != all ] || { sleep 25; heal; }
wait
lost=$(cat receipt-*.json | jq -sc 'map(select(.outcome != "committed") | [.outcome, .reason, .worker])')
[ "$(cat receipt-*.json | jq -s length) $lost" = '8 []' ] || fail "these runs did not land: $lost"
