# A paused campaign started runs

**Who found it.** A tester of runs' lives, a model that wrote none of the code.

**How it showed.** While a worker is silent for a few seconds, 'campaign pause' exits 0 and says 0 live, and runs then start and commit in the paused campaign, which 'campaign status' can go on counting as queued.

**Cause.** A pause asked each worker to give back its waiting runs, and took silence for consent.

**Fix.** Each queued run carries a position, and a pause closes the tenant's fence before it answers, so the leader refuses whatever was sent earlier: see [fences at the leader](../fencing-campaigns.md).

**Test.** `faults/runs/paused-campaign-starts-runs.sh`.
