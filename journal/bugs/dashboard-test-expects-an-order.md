# A dashboard test expected cancelled runs to end in order

**Who found it.** CI, in which `TestDashboardTellsTheTruthOfRunsThatNeverStarted` failed once.

**How it showed.** It waited in vain for a cancelled campaign's last line among the newest 100 runs.

**Cause.** The test was wrong. Up to 128 lines get their receipts at once, in any order. In six trials the last line was about 70th to 76th in that list.

**Fix.** The test waits for that line's receipt, and requires that it say `cancelled`.

**Test.** That test.
