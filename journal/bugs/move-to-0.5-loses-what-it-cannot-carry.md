# A move to a worker of 0.5 lost set-aside work, and a use of an old file

**Who found it.** The author of [the saved form](../one-value-for-a-runs-work.md), a model, noted the first. Another model found the second.

**How it showed.** A branch that had started again moved to a worker of 0.5, and kept nothing when it was closed. One whose program had read an old file's bytes committed there untold.

**Cause.** That release ignores the fields for both, and counts every debt as heard once a branch arrives.

**Fix.** A worker says that it takes all of a branch when it asks for one. Any other is refused a branch that would keep only its set-aside work.
A wider refusal would cost more than it saves, since a branch that never moves is killed with its worker. So a branch with new changes moves, and a use of an old file travels as a conflict that nobody has heard of.

**Test.** `faults/upgrades/move-to-0.5-loses-what-it-cannot-carry.sh`.
