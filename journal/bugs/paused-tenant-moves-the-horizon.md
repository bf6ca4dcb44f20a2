# A paused tenant moved the horizon

**Who found it.** A tester of the queue, a model that wrote none of the code.

**How it showed.** A paused tenant makes a commit with every 'campaign pause' call, so under retain it pushes its own damage past the horizon and the operator can no longer revert it.

**Cause.** Every call about a campaign stored a change, even if nothing changed, and no pause held those back.

**Fix.** A call that changes nothing stores nothing. A paused tenant may only cancel, and its scheduler saves no progress until it is resumed.

**Test.** `faults/queue/paused-tenant-moves-the-horizon.sh`.
