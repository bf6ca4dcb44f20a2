# The queue's own writes counted as commits

**Who found it.** A tester of the dashboard, a model that wrote none of the code.

**How it showed.** A campaign whose runs all failed showed 0.2 commits a second.

**Cause.** The leader counted every version for its tenant.

**Fix.** It counts none that is bookkeeping.

**Test.** `TestDashboardTellsTheTruthOfRunsThatNeverStarted`, in a browser.
