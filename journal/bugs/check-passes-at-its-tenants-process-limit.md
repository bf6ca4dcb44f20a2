# A check passed at its tenant's limit on processes

**How it showed.** A worker had 400 process ids, so a tenant had 100. A required check could not fork, took that for "nothing found", and the forbidden change landed. It needed cgroup v2 on Linux 6.11 or later.

**Cause.** The worker read the sandbox's `pids.events`. Those kernels count a refusal in the group whose limit was met, and no longer in the one that forked.

**Fix.** The worker [traces a check](../watching-a-check.md), and so sees the failed call whatever refused it.

**Test.** `faults/checks/check-passes-at-its-tenants-process-limit.sh` and `TestACommandHearsOfItsTenantsLimitOnProcesses`. They use whichever version of cgroups the machine has, and the script has been run only with version 1.
