# An archive from before a refresh undid a rival

**Who found it.** A tester of git in a run, a model that wrote none of the code.

**How it showed.** An agent unpacked its own `git archive` after a refresh, and the run committed without a rival's change.

**Cause.** `tar` was judged only if git had printed a commit that was already left behind.

**Fix.** What an unpacker writes after a refresh must keep the rivals' changes: see [the design](../where-the-bytes-came-from.md).

**Test.** `TestACopyFromBeforeARefreshUndoesNoRival`.
