# Lists were wrong while a scheduler was silent, or the queue long

**Who found it.** A tester of the dashboard, a model that wrote none of the code.

**How it showed.** A campaign showed 0 live runs while 6 ran. The list of runs ended after 1,000 queued ones without a word, and exactly 50 led to an empty page.

**Cause.** The gateway fell back on saved counts, or left runs out, and its answer did not say so.

**Fix.** The answers have `as_saved` and `queued_omitted`, and the pages and commands show what is unknown. The link needs a 51st run. A list still has at most 1,000 of a tenant's queued runs.

**Test.** `faults/queue/silent-scheduler-shows-none-live.sh`, and `TestDashboardTellsTheTruthOfRunsThatNeverStarted`, in a browser.
