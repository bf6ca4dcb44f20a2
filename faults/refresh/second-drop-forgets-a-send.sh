#!/usr/bin/env bash
# A conflict drops a branch's receive from a mailbox, and its send to the same one. It receives again, and a refresh drops that too.
# The branch is closed. Its kept changes have lost the send: neither `diff` nor the repair of an `apply` hears of it.
# Breaks: N6; docs/agents.md, "Writes that a conflict dropped are kept too".
# Cause: worker/branch/rebase_values.go, dropValues, replaces all that was dropped at a name with the latest receive.
# Repeats: 3 of 3. CONTROL=1 leaves out the second rival.
. "$(dirname "$0")/../lib.sh"
up
for job in job1 job2 job3; do must by message send jobs $job; done
must by branch open --id b
must by branch exec b -- sh -ec 'branchyard message receive jobs; branchyard message send jobs sequel'
land 'branchyard message receive jobs'
by branch commit b >/dev/null 2>&1; [ $? = 6 ] || exit 2
must by branch exec b -- branchyard message receive jobs
[ -n "${CONTROL:-}" ] || land 'branchyard message receive jobs'
must by branch refresh b
by branch close b
by diff b >kept || exit 2
grep -q sequel kept || fail "the dropped send was not kept. There is only: $(cat kept)"
