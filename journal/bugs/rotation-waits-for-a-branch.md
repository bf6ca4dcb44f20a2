# A rotation waits for a branch that has no room (open)

**Who found it.** It was left over from [an earlier fix](rotation-stops-a-lone-worker.md), and a later fixer showed it.

**How it showed.** With eight open branches on two workers with `--slots 1`, a local `rotate certificates` hung. It fails after 11 minutes, and [no longer kills the worker](rotation-kills-a-busy-worker.md).

**Cause.** A worker that gets SIGTERM keeps each branch until another runs it, and cannot go back to serving.

**Fix.** None. Only the other worker can tell whether it has the sandbox, memory and image, and it does so when it takes the branch. A fix needs a way to move branches that can be called off.

**Test.** `faults/operator/rotation-waits-for-a-branch.sh`, which failed in two runs of three.
