# A move lost the work that an open branch had set aside

**Who found it.** A reviewer of the design, a model that wrote none of the code, by comparing the fields that each way of saving a run chose.

**How it showed.** A commit said `restarted`, and the branch then moved to another worker. `close` kept nothing.

**Cause.** The only copy of that work was a field of the run, and a move did not send it.

**Fix.** [A run's progress is one value](../one-value-for-a-runs-work.md), and a move carries all of it.

**Test.** `faults/open-branches/move-loses-a-restarted-branchs-work.sh`, and `TestAMoveChangesNeitherWhatLandsNorWhatIsKept`.
