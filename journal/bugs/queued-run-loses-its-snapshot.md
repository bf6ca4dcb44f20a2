# A queued run lost its snapshot

**Who found it.** It was a tester's lead, and its fixer showed it.

**How it showed.** Under `retain 1`, a run from a snapshot waited in a paused campaign. It ended `cannot_start`, and the snapshot's work was gone.

**Cause.** A run held its snapshot only once it had started.

**Fix.** A campaign's header has the oldest version that its snapshots need. Each commit of a tenant's queue carries the oldest of all that are open, and the log keeps it. A gateway's pin would not do, since it ends a minute after the gateway does. A restore holds the new cluster's first version.

**Cost.** Such a campaign keeps all newer history. Like any pin, the hold gives way after one to two days, so a tenant cannot fill the stores for ever. There is none until an upgrade from 0.4 is complete, or for a campaign that 0.4 queued.

**Test.** `faults/operator/queued-run-loses-its-snapshot.sh`, `TestAQueueHoldsItsOwnSnapshotsWhileItsRunsMayStart` and `TestAQueuesHoldOutlastsEveryGatewayAndLeader`.
