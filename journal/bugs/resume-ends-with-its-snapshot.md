# A run with `--resume` ended if `retain` had just passed its snapshot

- **Found by.** The [simulation](../simulating-more.md), in one of about 1,300 seeds with snapshots.
- **How it showed.** After a lost worker, the run ended `cannot_start`. It should have started from the beginning.
- **Cause.** It did that only if the snapshot's receipt said that it was collected. The snapshot's version is gone a little sooner.
- **Fix.** Any read that fails for that reason while the snapshot is loaded has the run start from the beginning.
- **Test.** `TestARunResumesFromTheBeginningIfItsSnapshotIsCollected` in `internal/worker/lifecycle`.
