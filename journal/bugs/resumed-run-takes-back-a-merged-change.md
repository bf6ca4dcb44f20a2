# A resumed run took back a merged change

**Who found it.** A tester of git in a run, a model that wrote none of the code.

**How it showed.** A run from a snapshot wrote a file from its own copy, and so removed a line that a rival had landed meanwhile.

**Cause.** Starting from the snapshot merged the rival's change into the file, and nothing made the agent hear of it.

**Fix.** A snapshot is stale if a merge would change a file whose bytes it has read. So `--resume` starts from the beginning more often, unless the agent refreshes.

**What failed on the way.** Staying at the snapshot's version without counting as stale. `TestSnapshots` then took six attempts.

**Test.** `TestASnapshotIsStaleIfARivalChangedAFileThatItRead`.
