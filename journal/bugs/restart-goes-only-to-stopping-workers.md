# A restart was offered only to stopping workers

**Who found it.** A tester of nodes' health, a model that wrote none of the code.

**How it showed.** With two workers stopping, a run that had lost its own did not start on a fourth that had room.

**Cause.** Stopping workers stayed candidates, and looked idle. One that declined rested for less time than passed between offers.

**Fix.** Nothing is placed on a stopping worker. A restart also remembers who has declined it for any reason, and goes to all the others before it returns to those.

**Test.** `faults/health/restart-goes-only-to-stopping-workers.sh` and `TestAStoppingWorkerIsOfferedNoRun`.
