# A jump of the leader's clock changed when a holder was overdue

- **Who found it.** It was a lead of the reviewer of changed tests, a model that wrote none of the code. A test of the ledger then showed it. It was not tried on real processes.
- **How it showed.** After a jump forward by an hour, a hung sixth attempt was not ended when it should have been. After a jump back, a healthy one was killed too early.
- **Cause.** `overdue` took the attempt's age from the term's clock, which does not jump, and the run's age from the wall clock.
- **Fix.** Both come from the term's clock. Only the part of a run from before the term is still taken from the wall clock, since a new leader has nothing else. The rules that say who goes first in line still use the wall clock too.
- **Test.** `TestAJumpOfTheLeadersClockChangesNoHoldersTime`. `TestANewLeaderCountsAHoldersEarlierAttempts` guards the earlier part.
