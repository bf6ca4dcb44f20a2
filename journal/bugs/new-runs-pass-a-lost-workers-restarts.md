# New runs pass a lost worker's restarts

**Who found it.** A tester of the core, a model that wrote none of the code.

**How it showed.** With two workers of three killed, runs that were sent later started ahead of their tenant's restarts, in 3 trials of 3. Nothing is lost.

**Cause.** [The fix for the first worker's backlog](first-worker-gets-the-backlog.md) keeps restarts at the gateway for up to 20 s while most workers are down. It does not keep new runs there.

**Still open.** Letting a worker take more restarts than it has slots only narrows the gap, and one gateway cannot hold back the runs that reach another.
Taking that fix out would put every restart of a cluster on the first worker to return, which is worse. Restarts that can be handed back like other runs would end both, and were not built.

**Test.** `TestKnownANewRunPassesARestartThatWaitsForMoreWorkers`, which is expected to fail.
