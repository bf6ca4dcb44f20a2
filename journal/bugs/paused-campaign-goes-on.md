# A paused campaign went on

**Who found it.** A tester of the queue, a model that wrote none of the code.

**How it showed.** If a busy worker is silent for a few seconds, 'campaign pause' still exits 0, but the runs waiting at that worker later start and land while the campaign is paused.

**Cause.** A pause asked each worker to give back its waiting runs, and took silence for consent.

**Fix.** Each queued run carries a position, and a pause closes the tenant's fence before it answers, so the leader refuses whatever was sent earlier: see [fences at the leader](../fencing-campaigns.md).

**Test.** `faults/queue/paused-campaign-goes-on.sh`.
