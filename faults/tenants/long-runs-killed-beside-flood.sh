#!/usr/bin/env bash
# Long branches must not starve behind short ones, and killing a run does not meet the promise. A quiet tenant, far within its share, sends a run every 4 s
# that reads 150 files and thinks for 5 s. Beside a tenant that floods those files, they end `killed` (`fairness`) or do not land.
# Lane: quiet
# Takes: 70 s
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers 1 --slots 8; must by tenant set flood; must by tenant set quiet
land 'mkdir d e; for i in $(seq 0 149); do echo 0 > d/$i; echo 0 > e/$i; done'
folder=d; [ -z "${CONTROL:-}" ] || folder=e
python3 "$LIB/shares.py" 60 "flood:40:0.3:sleep 0.3; echo \$N > $folder/\$((N % 150))" 'quiet:0.25:5:cat d/* >/dev/null; sleep 5; echo > quiet-$N' >report.json || exit 2
jq -e '.quiet.outcomes | (.fairness // 0) == 0 and .committed >= 10' report.json >/dev/null || fail "the quiet tenant's 15 long runs: $(jq -c .quiet.outcomes report.json)"
