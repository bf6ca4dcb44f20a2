# An undo was not judged before git was used

**Who found it.** A tester of git in a run, a model that wrote none of the code.

**How it showed.** A checkpoint took back a rival's commit in a branch that had never opened the workspace's repository.

**Cause.** All that the guard knew came from that repository's moves.

**Fix.** It asks the stores what has changed since the work began: see [the design](../where-the-bytes-came-from.md).

**Test.** `TestACopyFromBeforeARefreshUndoesNoRival`.
