# A refresh left out what a conflict had merged

**Who found it.** A tester of the core, a model that wrote none of the code.

**How it showed.** Neither an open branch's conflict nor its next refresh named a rival's change to a merged file, and the caller wrote over it.

**Cause.** [The same as for a snapshot](snapshot-hides-a-merged-change.md), in a repair.

**Fix.** The same.

**Test.** `faults/record/refresh-omits-what-a-conflict-merged.sh`, and `TestARefreshReportsEveryMergedChangeThatTheBranchHasPassed`.
