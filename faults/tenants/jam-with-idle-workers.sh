#!/usr/bin/env bash
# Starving a tenant through conflicts or reservations breaks the promise of shares. With idle workers, one tenant's runs read 150 files and think for 2 s,
# and another's rewrite those files. The readers are counted as due only after twice their time, as the promise says.
# Lane: quiet
. "$(dirname "$0")/../lib.sh"
must by up --sequencers 1 --stores 1 --gateways 1 --workers 1 --slots 64; must by tenant set reader; must by tenant set writer
land 'mkdir d e; for i in $(seq 0 149); do echo 0 > d/$i; echo 0 > e/$i; done'
folder=d; [ -z "${CONTROL:-}" ] || folder=e
python3 "$LIB/shares.py" 45 'reader:3:4.2:cat d/* >/dev/null; sleep 2; echo > reader-$N' "writer:12:0.25:sleep 0.1; echo \$N > $folder/\$((N % 150))" >report.json || exit 2
cat report.json
jq -e 'all(.[]; .worst >= 0.8)' report.json >/dev/null || fail "a tenant got under 80% of its share of commits"
