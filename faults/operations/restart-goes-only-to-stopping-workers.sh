#!/bin/bash
# Two workers have had SIGTERM, and finish a long run each. A third is lost, and its run should start again on the fourth, which has room.
# The gateway offers it only to the stopping ones, for as long as they last; after 10 minutes of that it would be killed.
# Breaks: R4, R6, docs/guarantees.md ("its lease ends after 10 s, and they start again elsewhere").
# Cause (read): gateway/placer.go update keeps workers that are Stopping, and admission.Spread prefers them, since they have less under way.
# One that declines rests for 0.5 s, but gateway/standby.go sendRestart waits up to 4 s between offers, and remembers none.
# Needs root, `unshare`, `setpriv` and `nft`.
# Repeats: 3 of 3. CONTROL=1 leaves out the SIGTERMs.
. "$(dirname "$0")/../lib.sh"
. "$LIB/hosts.sh"

found --shards 12 --sequencers 10.9.0.1:7100 --stores 10.9.0.1:7200 --gateways 10.9.0.1:7300 --workers 10.9.0.1:7400,10.9.0.1:7410,10.9.0.1:7420
for i in 1 2 3; do must by run --detach --id job-$i -- sleep 500; done
lost=$(worker_of job-1) second=$(worker_of job-2) third=$(worker_of job-3)
[ "$(printf '%s\n' "$lost" "$second" "$third" | sort -u | wc -l)" = 3 ] || { echo "the runs are not on three workers"; exit 2; }
must by node add worker 10.9.0.1:7430; serve worker-4; must eventually 60 is worker-4 up
# The fourth worker has one run whose caller waits.
for i in $(seq 12); do
	"$BY" run --id busy-$i -- sleep 500 >/dev/null 2>&1 &
	placed() { [ -n "$(worker_of busy-$i)" ]; }; must eventually 30 placed
	[ "$(worker_of busy-$i)" != worker-4 ] || break
	must by kill busy-$i
done
[ -n "${CONTROL:-}" ] || { kill "${PID[$second]}" "${PID[$third]}"; must eventually 10 is "$third" stopping; }
crash "$lost"
restarted() { local now; now=$(worker_of job-1); [ -n "$now" ] && [ "$now" != "$lost" ] && [ "$now" != null ]; }
eventually 75 restarted; status=$?
by runs --live; by status | grep worker-
timeout 20 "$BY" kill --tenant default >/dev/null
[ $status = 0 ] || fail "75 s after its worker was lost, the run has not started again, though worker-4 is up and nearly idle"
echo ok
