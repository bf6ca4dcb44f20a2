# A campaign's chart drew a false history

**Who found it.** A tester of the dashboard, a model that wrote none of the code.

**How it showed.** Successes rose during a pause, and failures fell before the retry.

**Cause.** Samples are taken only on a change, and were joined by slopes. The last sample before a pause could also be replaced by the first after it, or be thinned out.

**Fix.** The chart has steps. A sample is replaced only by one that soon follows it, and thinning drops the one that changes the least area. Dropping the briefest was tried first, and ate the whole start of a long campaign.

**Test.** `TestACampaignsChartIsFlatBetweenChanges` and `TestProgressKeepsTheCountsOfAPause`.
