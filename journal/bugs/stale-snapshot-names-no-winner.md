# A stale snapshot's receipt named no winner

**How it showed.** A run from a stale snapshot was aborted, and its conflict had a path but no run or version.

**Cause.** If the branch had already moved past the change, as it does under a newer policy, the conflict was made from the debt's path alone.

**Fix.** It has the debt's version too, and the run that made that.

**Test.** `faults/snapshots/stale-snapshot-names-no-winner.sh`.
