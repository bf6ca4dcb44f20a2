# A replaced scheduler started runs

**Who found it.** A tester of the admitted caveats, a model that wrote none of the code.

**How it showed.** Just after a gateway is restarted, 'campaign pause' exits 0 and the other gateway goes on starting and landing the campaign's runs for a moment.

**Cause.** It trusted for a second that it was still the tenant's scheduler.

**Fix.** Each queued run carries a position, and a pause closes the tenant's fence before it answers, so the leader refuses whatever was sent earlier: see [fences at the leader](../fencing-campaigns.md).

**Test.** `faults/admitted/replaced-scheduler-starts-runs.sh`.
