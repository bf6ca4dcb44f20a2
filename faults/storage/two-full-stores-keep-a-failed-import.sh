#!/bin/bash
# An import is too large for two of three stores, and each of those misses a different part of it. The import is given up.
# Should happen: they delete its bodies, and runs are accepted again.
# Does happen: both stay full for good, and every run is refused with `disk`. No commit is lost.
# Breaks: O10; internal/store/doc.go: "Background passes delete ... the chunks of imports that did not commit".
# Cause: a store deletes an import's bodies only once it has applied the import's end (store/replica/live.go, `runsAt`), and to get there
# it must fetch the bodies of every chunk (store/follow.go, `apply`). A full replica starts afresh only if both others are sound.
# Restarts during the import can do this by themselves. Here the two are kept from their peers for a while, so that it always happens.
# CONTROL=1 gives them room for all of it. Needs root, `unshare`, `setpriv`, `nft` and two tmpfs.
. "$(dirname "$0")/../lib.sh"
. "$LIB/hosts.sh"
trap 'heal; stop_all; umount -l "$T"/data/store-[12]; clean' EXIT
size=200; [ -z "${CONTROL:-}" ] || size=600
for s in 1 2; do mkdir -p data/store-$s; must mount -t tmpfs -o size=${size}m,mode=700 none data/store-$s; done
found --shards 12 --sequencers 10.9.0.1:7100 --stores 10.9.0.1:7200,10.9.0.1:7210,10.9.0.1:7220 --gateways 10.9.0.1:7300 --workers 10.9.0.1:7400
land 'seq 1000 > notes'
mkdir src; head -c 400M /dev/urandom | split -b 25k -a 4 - src/
used() { df -m --output=used "data/$1" | tail -1 | xargs; }
# import_until STORE MIB
import_until() {
	local end=$((SECONDS + 120))
	until [ "$(used "$1")" -ge "$2" ]; do
		must test $SECONDS -lt $end
		must kill -CONT "$client"; sleep 0.02; must kill -STOP "$client"
	done
}

block store-1 store-2 store-3; block store-2 store-1 store-3
crash store-2
"$BY" import --id big src >import.log 2>&1 & client=$!
import_until store-1 140
crash store-1; serve store-2
import_until store-2 160
kill -9 "$client"; wait "$client" 2>/dev/null
by kill big >/dev/null 2>&1
outcome=$(timeout 60 "$BY" receipt big --wait --json | jq -r .outcome)
[ "$outcome" = killed ] || must test "$outcome" = aborted
heal; serve store-1

freed() { [ "$(used store-1)" -lt 100 ] && [ "$(used store-2)" -lt 100 ]; }
eventually 90 freed || { by status; by run --no-queue -- true; fail "90 s after the import ended, two stores hold $(used store-1) and $(used store-2) MiB"; }
land 'seq 100000 > notes'
echo ok
