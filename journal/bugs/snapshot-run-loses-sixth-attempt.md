# A run from a snapshot lost its sixth attempt

- **Who found it.** A tester of runs' lives, a model that wrote none of the code.
- **How it showed.** An agent that called `expect_repair` was run six times from a stale snapshot, since a check ended it before each conflict.
- **Cause.** Its promise to repair was taken as proof. And even the token's holder began at the stale version.
- **Fix.** Only a refresh or a repair that has happened earns another start. The token's holder moves the snapshot to the head before its agent starts, and owes the stale reads.
- **Test.** `faults/runs/snapshot-run-loses-sixth-attempt.sh`.
