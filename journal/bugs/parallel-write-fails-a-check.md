# A parallel write could end a run that was following a search

A [read that gives up the lock](../a-fast-mount.md#waiting-without-the-lock) may first check the branch against the head. If the run had searched a file
that it and a rival had both edited, that check fetched the file, and gave up the lock too. Any write meanwhile then failed the whole run with
"the branch changed during a read", which should only have restarted the read.

Reading the callers of `load` found it. A first guess was that it could also commit a stale read. It could not in a test, since the rival's edit pins the snapshot.
Checks and reservations now keep the lock, whatever they read. The test is `TestAParallelWriteDoesNotFailAReadThatFollowsASearch`.
