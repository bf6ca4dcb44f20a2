# An old gateway missed queued runs

**Who found it.** A tester of the admitted caveats, a model that wrote none of the code.

**How it showed.** In the last step of an upgrade from 0.3, `kill --tenant` at the old gateway exited 0, and the tenant's queued runs then landed.

**Cause.** The queue was not on the list of features that wait for the upgrade.

**Fix.** The list is gone from the nodes. Nothing runs beside a node of 0.3: see [shutting out old releases](../shutting-out-old-releases.md). My first version refused `tenant set` too, which would have kept an operator from pausing a tenant.

**Test.** Those releases are now refused as a whole: `faults/upgrades/older-releases-are-refused.sh`.

That test replaces `TestNoSnapshotIsTakenBesideAnOlderWorker` and `TestNoOlderWorkerRestartsARunThatTookASnapshot`, whose mixed clusters can no longer serve.
