# A zone took the only copy of a detached run's request

- **Found by.** A tester of zones, a model that wrote none of the code, found it at 6dd01c9.
- **How it showed.** With three gateways in three zones, acknowledged runs ended `worker_lost` when one zone was lost.
  After the gateways had been restarted in turn, that was 11 of 32 runs: every one whose worker was in the zone.
  With another gateway paused as the runs were sent, it was 3 of 27.
- **Cause.** The second copy was made once, and after the answer. Gateways that stopped handed everything to the first in the list.
- **Fix.** The copy comes before the answer. Each holder knows the other's incarnation, and makes a new copy once that one has gone.
  A request that was handed over has no known worker, so it always gets a copy.
- **Not chosen.** Handing over to two gateways does nothing for a cluster that has only two, or after a crash.
- **Cost.** A detached run whose worker is in its gateway's zone waits for one more call. That takes a second if the other gateway hangs, until its lease ends.
- **Test.** `TestDetachedRunsOutliveTheZoneOfTheirGatewayAndWorker`.

A gateway outside the worker's zone still kept the only copy, until [a later fix](detached-run-has-one-copy.md).
