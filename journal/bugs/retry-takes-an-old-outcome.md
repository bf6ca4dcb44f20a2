# A retry took an old outcome

**Who found it.** A tester of the queue, a model that wrote none of the code.

**How it showed.** If an earlier campaign once retried the same id, 'campaign retry' silently runs nothing, counts the line as committed and lands its dependents.

**Cause.** A retry added one to the line's count, and took any receipt under that id for its own.

**Fix.** It skips the ids that have been used.

**Test.** `faults/queue/retry-takes-an-old-outcome.sh`.
