#!/bin/bash
# In the middle of the documented upgrade, a new worker keeps a run's changes to two files, of which one lost a conflict. The receipt says
# that they are kept for `diff`. Through 0.4's gateway, `diff` prints only the other file and exits 0, so a review or `git apply` gets half.
# Breaks: docs/git.md ("`branchyard diff fix-42 | git apply` gives the same changes"); docs/tenants.md, review before landing; O4.
# Cause (read): worker/builtin/apply.go, KeptFormat, writes format 3 before upgrade.Complete, and 0.4's gateway/kept.go, diffKept,
#   never looks at the format.
# Repeats: 3 of 3. CONTROL=1 upgrades the gateway too. With CASE=rebased the work has no translation for 0.4.
# Other cases: rebased
. "$(dirname "$0")/../lib.sh"
OLD=$(realpath "${BY_04:?set BY_04 to the binary of 0.4}")
must "$OLD" up --sequencers 1 --stores 1 --gateways 1 --workers 1
land 'echo "def old_name(): pass" >lib.py; echo "from lib import old_name" >main.py'
for node in store-1 sequencer-1 worker-1 ${CONTROL:+gateway-1}; do must by node stop "$node"; must by node start "$node"; done
id=$(by branch open) || exit 2
must by branch exec "$id" -- sed -i s/old_name/new_name/ lib.py main.py
land 'echo "def rival(): pass" >>lib.py'
[ "${CASE:-}" != rebased ] || land 'echo old_name >test.py'
by branch commit "$id" >/dev/null 2>&1; [ $? = 6 ] || exit 2
[ "${CASE:-}" != rebased ] || must by branch exec "$id" -- sed -i s/old_name/new_name/ test.py
by branch close "$id" 2>&1 | tee receipt
grep -q 'no longer fit: lib.py' receipt || { echo "lib.py is not said to be kept"; exit 0; }
by diff "$id" >changes.diff || { echo "the diff was refused, which is fine"; exit 0; }
grep -q 'def new_name' changes.diff || fail "diff exits 0 with only: $(grep '^diff' changes.diff)"
