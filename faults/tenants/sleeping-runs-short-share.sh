#!/usr/bin/env bash
# Under saturation each tenant gets 80% of its share of commits in any 10 s. With no fault, sandboxes as the limit and two equal tenants that both have a
# backlog, the one whose runs sleep longer gets a small part of its share of commits. The CPU is almost idle, so no allowance applies.
# Lane: quiet
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers 1 --slots 8; must by tenant set slow; must by tenant set quick
long=4; [ -z "${CONTROL:-}" ] || long=0.3
python3 "$LIB/shares.py" 30 "slow:25:$long:sleep $long; echo > slow-\$N" 'quick:25:0.3:sleep 0.3; echo > quick-$N' >report.json || exit 2
cat report.json
jq -e 'all(.[]; .worst >= 0.8)' report.json >/dev/null || fail "a tenant got under 80% of its share of commits"
