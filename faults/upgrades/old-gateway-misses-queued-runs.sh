#!/usr/bin/env bash
# In the last step of an upgrade, a new gateway accepts a campaign. The old one says that its runs do not exist. `kill --tenant` there
# says "killed every run", and the next queued run then starts and lands. The campaign should be refused, or the kill should hold.
# Breaks: U8, F7 (`kill --tenant` ends all runs), C3.
# Cause (read): internal/cluster/upgrade, NeededBy, does not cover the queue, so only the changelog warns of it. A busy cluster also queues runs unasked.
# Fix: refuse queueing, and move no run to the queue, until the upgrade is complete.
# Repeats: 4 of 4. CONTROL=1 upgrades the second gateway too.
. "$(dirname "$0")/../lib.sh"
. "$LIB/nodes.sh"
must "${BY_03:?set BY_03 to a binary of release 0.3}" up --sequencers 1 --stores 1 --gateways 2 --workers 1
for node in store-1 sequencer-1 worker-1 gateway-1 ${CONTROL:+gateway-2}; do must by node stop $node; must by node start $node; done
new=$(node_field gateway-1 http_address) old=$(node_field gateway-2 http_address)
for tenant in red blue green white black grey; do # one whose queue falls to the new gateway
	must by tenant set $tenant
	printf '{"id": "%s", "command": ["sh", "-c", "%s"]}\n' $tenant-1 'echo started; sleep 200' $tenant-2 'echo damage >file' >runs.jsonl
	at "$new" campaign start bad runs.jsonl --tenant $tenant --parallel 1 && break
	tenant=
done
[ -n "$tenant" ] || { echo "campaigns are refused until the upgrade is complete"; exit 0; }
live() { at "$new" runs --json | jq -e '.live[0]' >/dev/null; }
must within 20 live
at "$old" receipt $tenant-2
at "$old" kill --tenant $tenant || { echo "the kill was reported as failed"; exit 0; }
! within 10 has_file file || fail "kill --tenant exited 0, and then the tenant's queued run started and landed"
