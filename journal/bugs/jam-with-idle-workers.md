# A jam with idle workers starved long readers

- **Found by.** A tester of the whole cluster under load and faults, a model that wrote none of the code, found it at 9887434.
- **How it showed.** They got 35 to 53% of their share.
- **Cause.** No holder gave way, since lag was taken only at the real pace.
- **Fix.** None yet: it is a [known issue](../../README.md#known-issues).
- **Test.** [faults/shares/jam-with-idle-workers.sh](../../faults/shares/jam-with-idle-workers.sh), which is expected to fail.

Lag is now also taken at the mean pace, as the promise reads. The script then passed in two full runs and failed in a third, so it is marked as a race. On an idle machine the old code passed once by luck too.
