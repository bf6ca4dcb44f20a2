# The first worker to come back got the whole backlog

**Who found it.** An engineer, a model, who was reproducing a power cut with seven workers on one machine.

**How it showed.** 1,180 of the 1,298 runs that had arrived in the outage were still in one worker's queue 28 s after the start, while the workers' cores were a third idle. New runs went round them.

**Cause.** A gateway places a run among the workers that answer at that moment, and never moved one. Workers start a little apart, and clients' requests are all waiting.
A worker takes a burst of 2,048, which on one core is a minute's work. It takes any number of restarts.

**Fix.** Twice a second a gateway compares what it has under way at each worker. One that has a quarter more than its part hands back its newest waiting runs, which are placed again.
Only runs that may go to the durable queue are moved, since a kill can follow those between workers.
A restart is accepted at once and cannot be moved. So while most workers are down, one takes only as many restarts as it has slots, and the rest wait at the gateway for up to 20 s.

**Not built.** Holding all runs at the gateway would put them in a line that knows nothing of tenants' shares. A worker that refused restarts could have them killed after ten minutes, in a cluster that has become small.

**Test.** `TestABacklogSpreadsFromTheFirstWorkerToThoseThatComeLater`, `TestAWorkerHandsBackItsNewestWaitingRunsThatAKillCanFollow` and `TestRestartsWaitForMoreWorkersOnlyWhileMostAreDown`.
