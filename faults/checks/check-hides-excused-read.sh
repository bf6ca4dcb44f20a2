#!/usr/bin/env bash
# The receipt lists each read that a rule excused. When a check reads the same files (a tenant's required check here), a run commits on its agent's reads of two files that another
# commit has changed since, one that it edited under `lines` and one under `readers = "tolerate"`, and its receipt's `excused` is empty. With a check that reads nothing both are listed.
. "$(dirname "$0")/../lib.sh"
. "$LIB/gate.sh"
up
land 'seq 20 > table; echo first > news'
printf '[[merge]]\npath = "table"\nrule = "lines"\n[[merge]]\npath = "news"\nrule = "append"\nreaders = "tolerate"\n' > policy.toml; must by policy set policy.toml
if [ -z "${CONTROL:-}" ]; then must by tenant set red --required-check 'cat table news >/dev/null'; else must by tenant set red --required-check true; fi
must by run --detach --tenant red --id slow -- sh -ec "cat table news > seen; sed -i 1s/.*/mine/ table; $(gate)"
await 60 at_gate
land 'sed -i 20s/.*/theirs/ table; echo second >> news'
open_gate
by receipt slow --wait --json >receipt.json
[ "$(jq -r .outcome receipt.json)" = committed ] || exit 2
by cat seen >seen
for pair in table:theirs news:second; do
	grep -qx "${pair#*:}" seen || jq -e --arg path "${pair%:*}" '.excused | index($path)' receipt.json >/dev/null ||
		fail "the run committed on a stale read of ${pair%:*}, and its receipt has $(jq -c '{attempts, merged, excused, repairs}' receipt.json)"
done
