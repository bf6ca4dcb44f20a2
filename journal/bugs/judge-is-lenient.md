# The judge of shares is more lenient than the promise

- **Found by.** A tester, a model that wrote none of the code, found it by reading 9887434.
- **How it showed.** It excuses up to 0.1 s of CPU, and takes CPU for the fuller resource if it is not told the capacities. `chaos` and the audit excuse every tenant during an outage.
- **Cause.** A run's CPU cannot be divided below a tick, a real cluster's capacity for commits is not known, and neither tool knows which tenants a lost shard stops.
- **Fix.** No CPU is excused. Without capacities, CPU is full only if it is near its own best window, or nearer than commits are. A nearly idle cluster fails. An outage does not excuse a run that arrived and landed while it was in force.
- **Test.** `TestNoCPUIsExcused`, `TestCPUIsNotTakenToBeFullWhileLittleIsUsed` and `TestAClusterThatDeliversNothingFailsUnlessAFaultExcusesIt`. For outages, `TestAnOutageOfSomeShardsExcusesOnlyTheRunsThatItStopped`.

The allowance of CPU was first taken out in 0.3, and put back. The judge's own tests passed without it, and the model's short mixes went from 118 to 119 of 200.
`TestChaosFindsNoViolation` passed four times of four. With the race detector in the nodes, on a machine loaded to five times its cores, it missed shares five times of five.
Tenants lacked commits there, which either judge reports. But the stricter one also reported tenants that lacked about one run's CPU, such as 0.8 ms of 2. It was put back because that would make the test fail more often on a busy machine. No change to the system was tried for it.

It was taken out again once workers had [a queue for each resource](../a-queue-for-each-resource.md).

The promise stops the clock of each run whose shards have no majority, and a client's record does not say which shards a run used. Excusing only the tenants that landed nothing would accuse a tenant that landed some runs and had others stopped.
So each run is judged by itself: one that landed before the mending began cannot have needed a lost shard. One that was starved until the mending looks like one that was stopped, and is still excused.
