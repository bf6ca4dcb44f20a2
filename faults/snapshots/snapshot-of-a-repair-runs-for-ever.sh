#!/bin/bash
# A conflict drops a branch's write. The branch writes the file again, with the bytes that the rival gave it, and takes a snapshot.
# A run from that should land. Instead its agent is started again without end, in one attempt, whatever its time limit.
# CASE=submit: an agent repairs itself through `submit`, which hands no write back. The run may then end in a conflict, with its changes kept.
# Breaks: promise 3 (a receipt in bounded time); docs/snapshots.md, "If none of that has changed, it starts at the head".
# Cause (read): lifecycle/restore.go, resume, judges the snapshot before Branch.Inherit makes it owe the dropped write.
# Repeats: 3 of 3. CONTROL=1 writes other bytes.
# Other cases: submit
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
up
land 'echo old >a'
if [ "${CASE:-}" = submit ]; then
	must by run --detach --id founder -- python3 -c '
import sys
from branchyard import Branch
branch = Branch()
branch.expect_repair()
branch.write("a", "mine\n")
branch.write("b", "mine\n")
print(branch.snapshot())
sys.exit(1)'
	first=$(by logs -f founder | grep '^snap-') || exit 2
	land 'echo theirs >a'
	snapshot=$(by run --from "$first" -- python3 -c '
import sys
from branchyard import Branch
branch = Branch()
branch.submit()
branch.write("a", "theirs" + sys.argv[1] + "\n")
print(branch.snapshot())
sys.exit(1)' "${CONTROL:-}" | grep '^snap-') || exit 2
else
	id=$(by branch open) || exit 2
	must by branch exec "$id" -- sh -c 'echo mine >a; echo mine >b'
	land 'echo theirs >a'
	by branch commit "$id"; [ $? = 6 ] || exit 2
	must by branch exec "$id" -- sh -c "echo theirs${CONTROL:-} >a"
	snapshot=$(by branch snapshot "$id") || exit 2
	must by branch close "$id"
fi
timeout -s INT 30 "$BY" run --json --from "$snapshot" -- echo started >receipt 2>output
starts=$(grep -c '^started' output)
[ "$starts" -le 6 ] || fail "the agent was started $starts times"
[ "$(by cat b)" = mine ] && exit 0
[ "${CASE:-}" = submit ] || fail "the run did not land: $(cat receipt)"
jq -e '.reason == "conflict" and .changes_kept' receipt || fail "the run neither landed nor kept its changes: $(cat receipt)"
by run --from "$snapshot" -- branchyard refresh || fail "a run that refreshes did not land"
