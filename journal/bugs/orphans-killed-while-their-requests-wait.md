# Runs were killed while their requests were on the way

**Who found it.** A trial at the brief's full size, which a model ran.

**How it showed.** After a power cut 441 runs ended `worker_lost`, though their clients were sending them again. 163 ended within 30 s of the start, and 278 a minute or two later.
That trial's history was not kept, and a second lost none. So the causes below come from reading the code, and each has a test. Which of them killed those 441 is not known.

**Cause.** The leader killed an orphan once no gateway had asked for it for 15 s, taking silence to mean that nobody had its request. There were four other reasons for silence.

- A gateway asks only once a store has said that the id has no receipt, and a store that has just started says nothing until it has caught up.
- A resent request waits among all the others, and [could wait for 25 s](queued-ids-stop-every-run.md).
- A gateway asked between two sends of a restart, but not during one.
- When a worker fell silent, its queued runs were sent to others, and the gateway looked once for an orphan, after 10 s. But the silent worker may accept its copy a minute later, and then be lost.

**Fix.** The 15 s do not run while no gateway or some shard does not serve, or while gateways still come for other orphans for the first time. The bound of ten minutes stays.
A gateway asks every 4 s until a restart is accepted. It watches a silent worker's copy until that worker no longer has it or is lost.

**Cost.** One more call to the leader for each restart that lasts 4 s. A run whose client has really gone gets its receipt later.

**Test.** `TestAnOrphanWaitsUntilTheClusterTakesRequests`, `TestAnOrphanWaitsWhileOtherRequestsAreStillArriving`, `TestTheLeaderHearsOfAnOrphanWhoseRestartIsSlowToBeAccepted` and `TestASilentWorkersCopyIsWatchedForAsLongAsItMayBeAccepted`.

## What is left

In a later trial, with an outage of 32 s, 129 of about 20,000 orphans were not started again in 86 s. That outage outlasted the client's patience of 30 s, and a request that is then made anew does not say that it is resent.

- If such a request is refused, its gateway finds the run live and waits for its end, but never offers it to a worker. That is mended, and `TestARefusedRequestThatRepeatsALiveRunCanStartItAgain` fails without the fix. It has not been tried at full size.
- If it is not refused, it waits its turn at a worker before anybody learns that the run is an orphan. Behind a backlog that can take over 15 s.

Neither was confirmed as the cause of those 129.
