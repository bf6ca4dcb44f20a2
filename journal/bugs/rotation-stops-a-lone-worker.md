# A rotation stopped a lone worker

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** With one worker and an open branch, a local `rotate certificates` hung, and no new run started.

**Cause.** The worker got SIGTERM, took no more runs, and waited up to 11 minutes for another worker to take the branch.

**Fix.** The rotation is refused, before it changes anything, while an open branch has no other worker that is up. It looks again just before it stops each worker, and ends there if a branch has been opened meanwhile. One that the other workers cannot take [still makes it wait](rotation-waits-for-a-branch.md).

**Test.** `faults/operator/rotation-stops-a-lone-worker.sh` and `rotation-stops-a-late-branch.sh`.
