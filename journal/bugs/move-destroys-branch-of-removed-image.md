# A move ended a branch whose image had been removed

**Who found it.** A tester of the clients and open branches, a model that wrote none of the code.

**How it showed.** After SIGTERM the branch ended `cannot_start`, with nothing kept.

**Cause.** The next worker took the run before it had started a sandbox.

**Fix.** It takes the run last: see [the hand-over](../handing-over-a-branch.md). This branch stays where it is, and can commit there.

**Test.** `faults/clients/move-destroys-branch-of-removed-image.sh`.
