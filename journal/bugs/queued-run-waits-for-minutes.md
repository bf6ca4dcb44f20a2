# A queued run waits for minutes

- **Found by.** A model that worked on the fixes saw it in the audit, at 9887434 too.
- **How it showed.** Far past saturation, a flood's run is neither accepted nor refused for over three minutes.
- **Cause.** A long queue refuses new runs, and keeps those that it has.
- **Fix.** None yet: it is a [known issue](../../README.md#known-issues).
- **Test.** [faults/shares/queued-run-waits-for-minutes.sh](../../faults/shares/queued-run-waits-for-minutes.sh), which is expected to fail.

Refusing runs that have queued for a minute was rejected on paper. A batch that is larger than the cluster, and lands today by waiting, would then fail.

In [the last audit](../independent-check.md#the-check-of-b8dae17) it was hundreds of runs, at 9887434 too.
