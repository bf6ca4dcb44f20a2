#!/bin/bash
# A store with an old certificate is cut off from the sequencers, so `rotate certificates --finish` passes over it.
# From then on every node should refuse that certificate. Workers go on sending the store each new file, for as long as they run.
# Breaks: O8, docs/operations.md ("every node refuses the old ones"), `rotate certificates --help` ("no node accepts an older certificate").
# Cause (read): cluster/node/trust.go judges a server only when it is dialled (forDialling). SetConfig leaves outgoing connections open.
# Needs root, `unshare`, `setpriv` and `nft`.
# Repeats: 3 of 3. CONTROL=1 restarts the worker after --finish, so that it dials again.
. "$(dirname "$0")/../lib.sh"
. "$LIB/hosts.sh"

found --shards 12 --sequencers 10.9.0.1:7100,10.9.0.2:7110,10.9.0.3:7120 --stores 10.9.0.1:7200,10.9.0.2:7210,10.9.0.3:7220 \
	--gateways 10.9.0.4:7300 --workers 10.9.0.5:7400
healthy() { curl -skf -m 2 --noproxy '*' "https://10.9.0.1:$((PORT[$1] + 1))/healthz" >/dev/null; }
restart() { term "$1"; serve "$1"; must eventually 60 healthy "$1"; }
block store-3 sequencer-1 sequencer-2 sequencer-3
must by rotate certificates
for name in sequencer-1 sequencer-2 sequencer-3 store-1 store-2 gateway-1 worker-1; do restart $name; done
must eventually 30 is store-3 down
land 'head -c 300000 /dev/urandom >before'
must by rotate certificates --finish
heal
must eventually 30 grep -q 'has been retired' store-3.log
[ -z "${CONTROL:-}" ] || restart worker-1

# Random bytes are stored as they are, and are too many to go through the log.
for round in 1 2 3; do
	sleep 3
	mark=$(head -c 24 /dev/urandom | base32)
	land "{ head -c 300000 /dev/urandom; echo $mark; head -c 300000 /dev/urandom; } >secret-$round"
	must eventually 10 grep -rqaF "$mark" data/store-1
	eventually 5 grep -rqaF "$mark" data/store-3 || { echo ok; exit 0; }
done
fail "store-3 has a retired certificate, and was sent all three files that were written after --finish"
