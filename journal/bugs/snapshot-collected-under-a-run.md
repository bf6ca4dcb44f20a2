# A run from a stale snapshot died when that was collected

- **Found by.** A tester, a model that wrote none of the code. It also wrote the fix.
- **How it showed.** A branch was opened from a snapshot with a stale read. Once `retain` had passed the snapshot, its next read ended it as `worker_lost`, with all its work.
- **Cause.** Such a branch stays at the snapshot's version, but the leader kept history only back to the run's acceptance.
- **Fix.** The run pins that version in its acceptance, which outlasts a failover or a move. So does a run that inherits a git repository, whose stash refers to it. Others pay nothing.
- **Test.** `TestARunOutlastsItsSnapshot`, in [e2e](../../e2e/snapshots_carry_test.go).
