# Small faults of the dashboard

**Who found it.** A tester of the dashboard, a model that wrote none of the code.

**How it showed.** A dry-run campaign that succeeded had 0 in every column. A run that waited for `n` wanted "2 keys n". "Lost on" did not trim spaces. A long tenant pushed its select out of the card, ids wrapped in the Runs card, and example ids read as one link.

**Cause.** Each was an oversight in a page.

**Fix.** The list has a column for dry runs, a count of keys is shown only if some have no name, the filter trims, the cards are as wide as the page, and commas part the ids.

**Test.** `TestDashboardTellsTheTruthOfRunsThatNeverStarted`, in a browser, covers the column, the filter and the select. The other three have none.
