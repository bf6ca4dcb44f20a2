# A pause ended a drain

**Who found it.** A tester of nodes' health, a model that wrote none of the code.

**How it showed.** A drained worker that was paused for 12 s took runs again.

**Cause.** It registered as a new incarnation, which the leader took for a restart.

**Fix.** The leader tells a process that it is drained, even as it fences it. The process repeats that in every later heartbeat, so it also holds for a joined worker that is forgotten after it has heard.

**Test.** `faults/health/pause-ends-a-drain.sh`.
