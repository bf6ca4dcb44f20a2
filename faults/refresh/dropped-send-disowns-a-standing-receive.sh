#!/usr/bin/env bash
# A conflict drops a branch's receive of job1, and its send to the same mailbox. It takes job2, which needs no send. The next refresh
# rightly hands the send back, but says "received the oldest 1" was dropped too. A caller that believes it takes job3, and job2 is lost.
# Breaks: S6 and S7, as in refresh-says-a-standing-receive-was-dropped.
# Cause: worker/branch/owed.go, dropPaid, keeps the whole report of a mailbox while any part of it has not been made again.
# Repeats: 3 of 3 for each case. CONTROL=1 sends to another mailbox.
. "$(dirname "$0")/../lib.sh"
up
for job in job1 job2 job3; do must by message send jobs $job; done
id=first
must by branch open --id $id
take() { must by branch exec $id -- sh -c 'branchyard message receive jobs >mine'; }
take
must by branch exec $id -- branchyard message send "jobs${CONTROL:-}" sequel
land 'branchyard message receive jobs >theirs'
by branch commit $id >/dev/null 2>&1; [ $? = 6 ] || exit 2
take
by branch refresh $id >news || exit 2
[ -n "${CONTROL:-}" ] || grep -qx +sequel news || fail "the dropped send was not handed back: $(cat news)"
if grep '^# received' news; then take; fi
must by branch commit $id
{ by cat mine; by cat theirs; by message list jobs; } >all
grep -q job2 all || fail "job2 is neither done nor waiting. There are only: $(xargs <all)"
