#!/bin/bash
# One run writes more than the stores have room for. It stages for as long as it lives, which its time limit does not bound.
# Until then its bodies keep the disks full, and every tenant's runs are refused with `disk`.
# Breaks: O10, and that only a tenant over its quota or share is refused.
# Cause: cluster/storeclient/stage.go waited for room that only the run's own end could make.
# In two cases staging starts again on full disks, and lost count of what it had stored: `moved` has four stores, which
# try to pass shards to each other as they fill, and `restarted` restarts the full store with a little more room.
# Other cases: moved restarted
# CONTROL=1 writes what fits. Needs root, to mount a tmpfs.
# Takes: 70 s
. "$(dirname "$0")/../lib.sh"
. "$LIB/hosts.sh"
trap 'stop_all; umount -l "$T"/data/store-*; clean' EXIT
mkdir -p data/store-1; must mount -t tmpfs -o size=100m,mode=700 none data/store-1
stores=10.9.0.1:7200 files=150
if [ "${CASE:-}" = moved ]; then
	files=200
	for s in 2 3 4; do
		mkdir data/store-$s; must mount -t tmpfs -o size=100m,mode=700 none data/store-$s
		stores=$stores,10.9.0.1:72${s}0
	done
fi
found --shards 12 --sequencers 10.9.0.1:7100 --stores "$stores" --gateways 10.9.0.1:7300 --workers 10.9.0.1:7400
[ -z "${CONTROL:-}" ] || files=20
must by run --id big --detach -- sh -c "seq 100000; for i in \$(seq $files); do head -c 1M /dev/urandom > f\$i; done"
if [ "${CASE:-}" = restarted ] && [ -z "${CONTROL:-}" ]; then
	full() { [ "$(df -m --output=avail data/store-1 | tail -1)" -le 4 ]; }
	must eventually 60 full
	term store-1; must mount -o remount,size=104m data/store-1; serve store-1
fi
timeout 120 "$BY" receipt big --wait
[ $? != 124 ] || { by run --no-queue -- true; fail "the run has not ended after two minutes"; }
eventually 90 timeout 20 "$BY" run --no-queue -- sh -c 'seq 100000 > notes' 2>refusals || fail "the run has ended, and still: $(tail -1 refusals)"
echo ok
