# An old snapshot missed a change that left an equal value

- **Who found it.** A tester of the core, a model that wrote none of the code.
- **How it showed.** Runs from snapshots landed though a key, a counter or a mailbox that they had read had been changed and was as before. One took a message that no agent was given.
- **Cause.** Reads that the leader had forgotten were compared by content.
- **Fix.** Keys and counters are compared by version, and mailboxes by their positions.
- **Test.** `faults/core/old-snapshot-misses-an-equal-rewrite.sh`, and `TestAnOldSnapshotConflictsWithAnEqualValue` in `branch`.
