# Runs that never started counted as having run

**Who found it.** A tester of the dashboard, a model that wrote none of the code.

**How it showed.** After a large campaign was cancelled, the median run time was 0 ms and real conflicts vanished from the overview. Such a run's page said that it ran on a gateway.

**Cause.** Nothing in a receipt told such a run from others, and the overview reads the newest 1,000.

**Fix.** The leader sets `never_started`, and the overview asks only for runs that started. Receipts of 0.4 lack the field.

**Test.** `TestDashboardTellsTheTruthOfRunsThatNeverStarted`, in a browser.
