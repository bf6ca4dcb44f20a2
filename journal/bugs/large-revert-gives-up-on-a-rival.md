# A large revert gave up in its first attempt

**Who found it.** A tester of the core, a model that wrote none of the code.

**How it showed.** A revert that needed chunks ended `conflict` with no retry, though it still fitted. One more commit by the reverted tenant was enough, or a deadlock.

**Cause.** An attempt that had logged a chunk was the run's last, on the belief that rivals then wait for it. Five different rules let them pass. [An earlier fix](first-chunk-ends-a-revert.md) covered only the first chunk.

**Fix.** Such an attempt is now retried like any other. The stores file chunks by serial, so the leader gives the run a new one, with the record that restarts use. Teaching each of the five rules about chunks would not have ended deadlocks, and taking the token would have let any tenant's revert abort other holders. Under a leader of 0.4 the run still ends at once.

**Test.** `faults/reservations/large-revert-gives-up-on-a-rival.sh` and `TestAnAttemptThatLosesLeavesItsChunksBehind`.
