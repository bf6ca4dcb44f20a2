#!/usr/bin/env bash
# A holder is killed only for a share that another tenant lacks. Blue appends to one file twice a second on an idle cluster.
# Three runs of red's reserve that file, as the dashboard advises, and need 3 s each. They must land.
# Breaks: R10. Cause: sequencer/ledger/yield.go, stoppedTooLong, killed any such holder once two commits had waited for a second.
# CONTROL=1 leaves out blue's commits.
. "$(dirname "$0")/../lib.sh"
up; must by tenant set red; must by tenant set blue
land 'echo "- first" > CHANGELOG.md'
printf '[[merge]]\npath = "CHANGELOG.md"\nrule = "changelog"\n' >policy.toml; must by policy set policy.toml
while [ -z "${CONTROL:-}" ] && [ -d "$T" ] && [ ! -e stop ]; do
	by append --tenant blue CHANGELOG.md "- entry $RANDOM" >/dev/null 2>&1 &
	sleep 0.5
done &
for i in 1 2 3; do must by run --detach --tenant red --id r$i --reserve CHANGELOG.md -- sh -c "sleep 3; wc -l CHANGELOG.md > c$i"; done
outcomes=$(for i in 1 2 3; do timeout 150 "$BY" receipt --wait --json r$i 2>/dev/null | jq -r '.outcome + .reason'; done | xargs)
touch stop; wait
[ "$outcomes" = "committed committed committed" ] || fail "the runs that reserved one file ended: $outcomes"
