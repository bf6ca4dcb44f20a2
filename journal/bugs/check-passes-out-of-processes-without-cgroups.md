# Without cgroups, a check that cannot fork may pass (open)

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** A required check that took a failed fork for "nothing found" passed, on a worker with no cgroups. The tester once saw the same with a failed allocation.

**Cause.** A cgroup counts the forks that it refuses. `RLIMIT_NPROC`, which stands in for it, leaves no trace.

**Fix.** None was tried. The worker would have to stop every fork of a check to count its processes.

**Test.** `faults/tenants/check-passes-out-of-processes-without-cgroups.sh`, which is expected to fail.
