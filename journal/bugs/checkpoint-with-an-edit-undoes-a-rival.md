# A checkpoint with an edit undid a rival

**Who found it.** A tester of git in a run, a model that wrote none of the code.

**How it showed.** An agent restored a checkpoint from a repository or an index of its own, and the run committed without a rival's line.

**Cause.** A state counted as outdated only if a commit of the workspace's repository had exactly those bytes.

**Fix.** What another repository writes must keep the rivals' lines, and a move leaves blobs behind as it does commits: see [the design](../where-the-bytes-came-from.md).

**What failed on the way.** Under a retry, the sandbox's git writes the output of `git show` itself, and so passed for another repository's.

**Test.** `TestACopyFromBeforeARefreshUndoesNoRival`.
