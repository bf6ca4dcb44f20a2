#!/bin/bash
# A receipt that says to land kept changes with `apply` should be right. That of a failed run which had received a message
# says so too, though `apply` refuses such a run.
# Breaks: docs/commands.md, "Receipts".
# Cause: applyHint in worker/lifecycle/kept.go, read.
# Repeats: 10 of 10. CONTROL=1 leaves out the message.
. "$(dirname "$0")/../lib.sh"
up
must by message send jobs work
take='branchyard message receive jobs'
[ -z "${CONTROL:-}" ] || take='echo work'
by run --id failed -- sh -c "$take >done; exit 1"
must by receipt failed
grep -q 'branchyard apply failed' "$T/must.log" || exit 0
by apply failed || fail "the receipt suggests an apply that is refused"
