# A run from a snapshot was not told of a merged change

**Who found it.** A tester of the core, a model that wrote none of the code.

**How it showed.** An agent kept its copy of a merged file in a snapshot. In a run from it, a refresh did not report a rival's change to that file, and the agent's next write took the change back.

**Cause.** Resuming moved the branch past the change, since its rule excused the read, and left nothing for a refresh to report.

**Fix.** Wherever a branch passes such a change, it keeps the diff until the next refresh, and so do its snapshots. That costs a diff for each such file: with six merged logs of 15 MB, on a busy machine, a run from a snapshot took 3.1 s instead of 0.06 s, and a conflict 2.4 s instead of 0.3 s.

**Test.** `faults/record/snapshot-hides-a-merged-change.sh`, and `TestARefreshReportsEveryMergedChangeThatTheBranchHasPassed`.
