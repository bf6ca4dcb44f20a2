# A worker of 0.5 would ignore a run's mend

- **Found by.** The test that lists the fields of a run in the last release.
- **How it showed.** `RunSpec.mend` was accepted during an upgrade. On a worker of 0.5 a failed check would have ended the run, though it had asked to mend.
- **Cause.** The field was added with no wait for the upgrade.
- **Fix.** Gateways refuse it until every node is upgraded, for a run, a queued run or a campaign.
- **Test.** `TestARunWithAFieldThatTheLastReleaseLacksWaitsForTheUpgrade`, and `TestNoCheckHasASetUpWhileAWorkerMayPassOverIt` beside a real worker of 0.5.
