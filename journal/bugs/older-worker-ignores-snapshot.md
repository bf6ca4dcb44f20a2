# An older worker landed a run without its snapshot

- **Found by.** A tester, a model that wrote none of the code. It also wrote the fix.
- **How it showed.** With one worker left at release 0.3, `run --from` committed none of the snapshot's work, and after its family had landed.
- **Cause.** That worker ignores the field.
- **Fix.** Gateways refuse `--from` and `--resume` until every node is upgraded. A gateway of release 0.3 cannot, so the changelog still says to wait.
- **Test.** Those releases are now refused as a whole: `faults/upgrades/older-releases-are-refused.sh`.

An older worker also knows nothing of families. A run added 5 to a counter, took a snapshot, lost its worker and landed on one of release 0.3, with no marker. A run from its snapshot then made the counter 10.
The leader now refuses a snapshot while any worker is older, which also covers an `apply` there (`TestNoSnapshotIsTakenBesideAnOlderWorker`).
If an older worker joins later and is given the restart, the run ends as `worker_lost` (`TestNoOlderWorkerRestartsARunThatTookASnapshot`).
Such a late worker can still be given an `apply`, or the restart of a run that only started from a snapshot: the log does not say that those have a family.
