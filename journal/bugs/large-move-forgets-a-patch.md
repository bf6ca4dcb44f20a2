# A large move forgot a patch

**Who found it.** A tester of git in a run, a model that wrote none of the code.

**How it showed.** After a move that left `.git` behind, `git apply -R` took back a rival's commit.

**Cause.** Only the repository knew that git had printed the way back, and from which version.

**Fix.** That is saved with the work, whether or not the repository is: see [the design](../where-the-bytes-came-from.md).

**Test.** `TestACopyFromBeforeARefreshUndoesNoRival` shows that a snapshot carries it. The finder's script was run again by hand.
