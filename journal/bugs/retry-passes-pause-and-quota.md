# A retry passed the pause and the quota

**Who found it.** A tester of the queue, a model that wrote none of the code.

**How it showed.** 'campaign retry' is accepted from a tenant that is paused and over --max-bytes, and with 'cancel' it stores any number of new receipts.

**Cause.** Only additions were admitted.

**Fix.** A retry is admitted in the same way.

**Test.** `faults/queue/retry-passes-pause-and-quota.sh`.
