# A hung holder stopped another tenant

**Who found it.** It was a known issue of 0.4.

**How it showed.** While nothing else landed, a hung sixth attempt, or a hung run that had never reached its end, parked all of another tenant's commits until its time limit.

**Cause.** Only a run that had once finished could be [overdue](../overdue-holders.md), and a sixth attempt was killed only if its own tenant got ahead.

**Fix.** Any holder is overdue after 10 s and twice the rest of its run's age. An overdue sixth attempt is also killed once a tenant with 20 commits held up has waited for 10 s and landed nothing.
A healthy long run that has never finished cannot be told from a hung one, so it may now lose an early attempt. Its allowance grows with each, and its fourth runs to the end, so it has time enough by its fifth.
A sixth attempt that really needs over twice all its earlier time is taken for hung.

**Test.** `TestAHungHolderYieldsThoughNothingElseLands`. It replaces the expected failure `TestKnownAHungHolderStopsAnotherTenant`, and also asks that no holder yields early.
