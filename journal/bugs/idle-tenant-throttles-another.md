# An idle tenant throttled another

**Who found it.** A tester of load, a model that wrote none of the code.

**How it showed.** Beside one sleeping run of a heavy tenant, a light tenant's agents started one every 2 s on idle cores, and the last were refused.

**Cause.** A backlog of sleepers started at its tenant's weighted part of the cores, among all tenants that had any live run.

**Fix.** The cores are also divided by weighted max-min over what each tenant wants. A backlog starts at that rate once it has waited for 0.8 s while cores were measured to be free.

Two simpler versions failed. Starts run up to half above their rate, and doing so on lent cores cut goodput in `TestRunsThatWorkWhenTheyWakeWaitAtTheGate` to 82%.
Lending without the wait also lent at a flood's onset, when the moving mean of CPU still said idle. That changed the later arrivals of the model's seed 19, in which a wide run's tenant then got 64% of its share in a window.
We did not trace that shortfall, and the wait does not cure it: that seed only plays as it did before.

**Test.** `faults/load/idle-tenant-throttles-another.sh` and `TestSleepersStartOnTheCoresThatAnIdleTenantLeaves`.
