# A queued run waits for minutes

- **Found by.** A model that worked on the fixes saw it in the audit, at 9887434 too.
- **How it showed.** Far past saturation, a flood's run is neither accepted nor refused for over three minutes.
- **Cause.** A wait was not counted while no run started, which was taken for a stall of the cluster. Slow runs start seldom.
- **Fix.** It is a stall only if runs also wait for the cluster. A run that waits a minute behind others on its worker is refused.
- **Test.** [faults/shares/queued-run-waits-for-minutes.sh](../../faults/tenants/queued-run-waits-for-minutes.sh), and `TestRunsBehindTheirTenantsSleepersAreRefusedAfterAMinute`.

In [the last audit](../independent-check.md#the-check-of-b8dae17) it was hundreds of runs, at 9887434 too.
