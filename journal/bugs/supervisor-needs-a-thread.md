# An open branch ended when its supervisor needed a thread

**Who found it.** CI, with the race detector in the nodes.

**How it showed.** A branch whose commands had used up `--max-processes` was aborted with "exited with code 2" as it began to move: 6 times of 6 in that build.

**Cause.** By reading: threads count as processes, and Go ends a program that cannot make one. The ordinary build passed only because it happened to have one idle.

**Fix.** The supervisor runs on one processor, makes five spare threads at its start, and waits for commands by `SIGCHLD` and not in a thread each.
Many commands that start at once, each waiting for a reserved program, could still use up the spares.

**Test.** `TestABranchThatHasNoProcessToSpareMovesWithItsScratch`, with `-race-nodes`.
