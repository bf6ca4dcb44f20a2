#!/bin/bash
# A drained worker should get no more runs until it restarts. After a 12 s pause or cut, the same process is `up` and takes runs again.
# Breaks: `node drain --help` ("give a worker no more runs", "takes runs again once it has restarted").
# Cause (read): a worker that was given up for lost registers as a new incarnation (cluster/leaderclient/heartbeat.go renew),
# which sequencer/ledger/nodes.go heartbeat takes for a restart.
# Needs root, `unshare`, `setpriv` and `nft`.
# Repeats: 3 of 3. CONTROL=1 leaves out the pause.
. "$(dirname "$0")/../lib.sh"
. "$LIB/hosts.sh"

found --shards 12 --sequencers 10.9.0.1:7100 --stores 10.9.0.1:7200 --gateways 10.9.0.1:7300 --workers 10.9.0.1:7400,10.9.0.1:7410
must by node drain worker-1
must eventually 10 is worker-1 draining
if [ -z "${CONTROL:-}" ]; then
	kill -STOP "${PID[worker-1]}"
	must eventually 30 is worker-1 down
	kill -CONT "${PID[worker-1]}"
fi
back() { is worker-1 up || is worker-1 draining; }
must eventually 30 back
for _ in 1 2 3 4; do must by branch open; done
taken=$(by runs --live --json | jq '[.live[] | select(.worker == "worker-1")] | length')
echo "worker-1 is $(field worker-1 state), and has $taken of 4 new runs"
by kill --tenant default >/dev/null
[ "$taken" = 0 ] || fail "the drained worker takes runs again, though it never restarted"
echo ok
