# Restoring a checkpoint undid a rival's commit

**Who found it.** A tester of features in combination, a model that wrote none of the code.

**How it showed.** `git restore --source` of a commit from `commit-tree` landed a revert after a silent refresh.

**Cause.** Only commits that a moved ref led to were marked as superseded.

**Fix.** A move marks every commit and tree that the run has made: see [the design](../git-undoes-no-rival.md).

**Test.** `faults/run git/restored-checkpoint-undoes-rivals`, and `TestRandomGitCommandsUndoNoRival`.
