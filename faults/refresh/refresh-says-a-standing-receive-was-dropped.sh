#!/usr/bin/env bash
# A branch takes job1, loses it to a rival, hears of the conflict, and repairs that by taking job2. Nothing else commits. Its next refresh
# says "Your change to mailbox:... was dropped. Make it again ... received the oldest 1", though its one receive stands. A caller that
# believes it takes job3 in place of job2, and the commit removes both: job2 is lost. A file that was written again is not reported so.
# Breaks: S6 and S7 (a refresh "drops and prints" contested receives; `dropped` is 1 if a change was dropped).
# Cause (read): worker/branch/refresh.go, refreshOnce, keeps a paid debt while `!r.written[d.Path]`, and dropped.go, writtenNames,
#   leaves receives out. dropped.go, Inherit, and kept.go, Keep, use the same test.
# Repeats: 3 of 3. CONTROL=1 learns of the rival by a refresh, and not by a conflict.
. "$(dirname "$0")/../lib.sh"
up
for job in job1 job2 job3; do must by message send jobs $job; done
must by branch open --id b
take() { must by branch exec b -- sh -c 'branchyard message receive jobs >mine'; }
refresh() { by branch refresh b >news || exit 2; if grep -q 'mailbox.* was dropped' news; then cat news; take; fi; }
take
land 'branchyard message receive jobs >theirs'
if [ -n "${CONTROL:-}" ]; then refresh; else
	by branch commit b >/dev/null 2>&1; [ $? = 6 ] || exit 2
	take
fi
refresh
must by branch commit b
{ by cat mine; by cat theirs; by message list jobs; } >all
grep -q job2 all || fail "job2 is neither done nor waiting. There are only: $(xargs <all)"
