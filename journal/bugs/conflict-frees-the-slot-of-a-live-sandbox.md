# A conflict freed the slot of a live sandbox

**Who found it.** A tester of the ledger, a model that wrote none of the code.

**How it showed.** Eight open branches ran on a worker with one slot, once each had met a conflict.

**Cause.** The meter gave up the place at every retry, though an agent that submits or refreshes keeps its sandbox.

**Fix.** After a conflict only the session gives up the place, when the sandbox has ended. So agents that wait to repair now keep new runs out of a full worker.
They might also keep out the very holder that they wait for. The leader therefore lets them past a holder that reports having no sandbox, as it did other waiters in sandboxes.

**Test.** `faults/ledger/conflict-frees-the-slot-of-a-live-sandbox.sh`, `TestASandboxThatOutlivesAConflictKeepsItsPlace` and `TestARepairThatWaitsInItsSandboxPassesAHolderThatHasNone`.
