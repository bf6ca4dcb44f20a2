#!/bin/bash
# In a cluster of over 16 workers, whose calls go through gateways, workers have healthy links of 100 Mb/s (MBIT), and nothing fails.
# One run commits 15 MB of context values, within the documented 16 MiB. Should: that takes under two seconds, as it does with 16 workers.
# Does: it never lands. No call is answered while the request is on its way, so after 0.3 s the worker turns to another gateway, drops the
# connection and sends it all again, for ever, at the full speed of its link. CONTROL=1: 16 workers, on the same links.
. "$(dirname "$0")/../lib/netns.sh"
. "$(dirname "$0")/../lib.sh"

workers=17; [ -z "${CONTROL:-}" ] || workers=16
ip link set lo mtu 1500
must by up --sequencers 1 --stores 1 --gateways 2 --workers $workers
for n in $(seq $workers); do restart_as 5001 worker-$n; done
note_ports
# What workers send to each other node has a link of its own.
must tc qdisc add dev lo root handle 1: htb
must nft add table inet slow; must nft add chain inet slow out '{ type filter hook output priority 0; }'
class=0
for name in sequencer-1 store-1 gateway-1 gateway-2; do
	must tc class add dev lo parent 1: classid 1:$((class += 1)) htb rate "${MBIT:-100}mbit"
	must nft add rule inet slow out meta skgid 5001 tcp dport "${PORTS[$name]}" meta priority set 1:$class
done
sleep 2; land 'echo small >small'
start=$SECONDS
timeout 40 "$BY" run --id large -- python3 -c '
import branchyard, os, sys
with branchyard.Branch() as branch:
    for n in range(int(sys.argv[1])): branch.context_put("key%d" % n, os.urandom(1000000))' "${MB:-15}" >run.log 2>&1
status=$?
cat run.log; echo "after $((SECONDS - start)) s; workers sent $(tc -s class show dev lo | awk '/Sent/ { n += $2 } END { print int(n / 1e6) }') MB"
[ $status = 0 ] || fail "the commit did not land in 40 s"
echo ok
