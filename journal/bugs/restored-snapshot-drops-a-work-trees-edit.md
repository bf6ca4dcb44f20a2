# A restored snapshot lost what git held

- **Who found it.** A tester of the operator's tools, a model that wrote none of the code.
- **How it showed.** After a restore, a work tree's only copy of a fix was dropped as scratch, an excluded folder landed, a stash was gone, and the files of an older commit landed as the agent's edits.
- **Cause.** A backup dropped the repository, since that is made of the history.
- **Fix.** It [carries the repository](../git-in-a-backup.md).
- **Test.** `TestARestoredSnapshotHasItsGitState` and `TestNoRestoredSnapshotUndoesACommitThatItHadTakenIn`.
