#!/bin/bash
# A detached run's spot worker is reclaimed with notice, which spares its restart, and it starts again in its gateway's zone.
# That zone is then lost. The run should start again in the other zone, and is killed `worker_lost`.
# Breaks: R4 ("A detached run survives losing its gateway and worker together"), R5, Z2.
# Cause (read): gateway/standby.go standBy decides needsCopy once, for the first worker. sendRestart does not look again.
# Needs root, `unshare`, `setpriv` and `nft`.
# Repeats: 3 of 3. CONTROL=1 starts the run in its gateway's zone.
. "$(dirname "$0")/../lib.sh"
. "$LIB/hosts.sh"
. "$LIB/gate.sh"

found --shards 12 --sequencers 10.9.0.1:7100@east,10.9.0.2:7110@west,10.9.0.3:7120@north --stores 10.9.0.1:7200,10.9.0.2:7210,10.9.0.3:7220 \
	--gateways 10.9.0.1:7300,10.9.0.2:7310 --workers 10.9.0.2:7400
BRANCHYARD_JOIN_TOKEN=$(by node token) || exit 2; export BRANCHYARD_JOIN_TOKEN
detach() {
	must env BRANCHYARD_ADDR=10.9.0.1:7301 BRANCHYARD_TOKEN="$(cat "$BRANCHYARD_DIR/admin.token")" \
		"$BY" run --detach --id job -- sh -c "$(gate); echo done >result"
}
[ -n "${CONTROL:-}" ] || detach
join spot 10.9.0.4 7500 --zone east; must eventually 60 count_up 10
kill "${PID[worker-1]}"
if [ -z "${CONTROL:-}" ]; then must eventually 10 is worker-1 stopping; crash worker-1; else wait "${PID[worker-1]}"; detach; fi
in_east() { by runs --live --json | jq -e '.live[] | select(.id == "job" and (.worker | length) > 10)' >/dev/null; }
must eventually 60 in_east
must eventually 30 is worker-1 down; serve worker-1; must eventually 30 is worker-1 up
must in_east
crash sequencer-1 store-1 gateway-1 spot
open_gate
timeout 100 "$BY" receipt job --wait --json >receipt.json
by receipt job
[ "$(jq -r .outcome receipt.json)" = committed ] || fail "the run had its restart left, and did not survive the loss of one zone"
echo ok
