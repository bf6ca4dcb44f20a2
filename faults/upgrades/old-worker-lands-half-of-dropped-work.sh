#!/bin/bash
# What a new worker stores for 0.6 to read must be the whole of the work: on an old worker it
# lands neither half of it nor over the rival's commit, and a repair is told of the dropped write.
# With CASE=rebased the branch goes on to edit another of the rival's files, so that its work has two forks.
# Breaks, if it fails: O4, and promise 2.
# Other cases: snapshot rebased
. "$(dirname "$0")/../lib.sh"
OLD=$(realpath "${BY_06:?set BY_06 to the binary of 0.6}")
must "$OLD" up --sequencers 1 --stores 1 --gateways 1 --workers 2
land 'echo old_name >lib; echo old_name >main'
for node in store-1 sequencer-1 worker-1; do must by node stop $node; must by node start $node; done
must by node stop worker-2
id=$(by branch open) || exit 2
must by branch exec "$id" -- sed -i s/old_name/new_name/ lib main
land 'echo rival >>lib'
[ "${CASE:-}" != rebased ] || land 'echo old_name >test'
by branch commit "$id" >/dev/null 2>&1; [ $? = 6 ] || exit 2
[ "${CASE:-}" != rebased ] || must by branch exec "$id" -- sed -i s/old_name/new_name/ test
first=$(by branch snapshot "$id") || exit 2
by branch close "$id" >/dev/null 2>&1
second=$(by run --dry-run --from "$first" -- sh -ec 'echo later >>lib; branchyard snapshot' 2>/dev/null) || exit 2
must "$OLD" node start worker-2
must by node stop worker-1
files() { { by cat lib; by cat main; } | xargs; }
mend='sed -i s/old_name/new_name/ lib'
if [ "${CASE:-}" = snapshot ]; then by run --from "$second" -- true; else by apply "$id"; fi
[ "$(files)" = 'old_name rival old_name' ] || fail "with no repair, the files became: $(files)"
if [ "${CASE:-}" = snapshot ]; then
	by run --from "$second" -- sh -ec "branchyard refresh; $mend" >told 2>&1
	grep -q '^+new_name' told && grep -q '^+later' told || fail "the agent was not handed its write: $(cat told)"
else
	by apply "$id" --repair "$mend"
fi
[ "$(files)" = 'new_name rival new_name' ] || fail "after the repair, the files are: $(files)"
[ "${CASE:-}" != rebased ] || [ "$(by cat test)" = new_name ] || fail "the later edit did not land"
