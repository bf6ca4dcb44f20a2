# Without cgroups, a check that cannot fork may pass

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** A required check that took a failed fork for "nothing found" passed, on a worker with no cgroups. The tester once saw the same with a failed allocation.

**Cause.** A cgroup counts the forks that it refuses. `RLIMIT_NPROC`, which stands in for it, leaves no trace.

With cgroup v2 on Linux 6.11 or later, a fork that the tenant's or the worker's limit refused was not counted in the sandbox's group either.

**Fix.** The worker [traces the check](../watching-a-check.md), and reads the result of each fork and each request for memory.

**Test.** `faults/tenants/check-passes-out-of-processes-without-cgroups.sh`, `TestACheckThatHidesARefusalFails` and `TestACommandHearsOfItsTenantsLimitOnProcesses`.
