# One run from each tenant overfilled a worker

**Who found it.** A tester of behaviour under load, a model that wrote none of the code.

**How it showed.** Twelve tenants each sent a run of 250 MB to a worker of 2 GiB, and most were killed. When one tenant sent all twelve, one was.

**Cause.** A tenant's only sandbox always started. For the second, which was read and not traced: admission took the total to be what is free plus each run's last sample, so a run that had just ended counted twice.

**Fix.** An only sandbox waits like any other, with the exceptions in [sharing-memory](../sharing-memory.md#the-rules-as-built). The total is bounded by one reading of the cgroups.
A run can now wait for up to five minutes if its tenant's last one on that worker [had the same command line](small-run-waits-for-a-guess.md) and was larger than its part, and others' runs do not end.

**Test.** `limits/one-run-each-overfills-a-worker` and its control, `TestTenantsOnlyRunsWaitIfTheyDoNotFit`, `TestALargeOnlyRunGetsTheMemoryThatComesFree`.
