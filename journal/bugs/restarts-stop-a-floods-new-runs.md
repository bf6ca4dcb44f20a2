# After a lost zone, a flood started no new run for ten seconds

**Who found it.** Trials of the brief's case with the leader's zone killed.

**How it showed.** The flood got 62% of its share of CPU, while half of the sandboxes were free.

**Cause.** Its restarted runs counted as starts, so it did not seem to need [spare sandboxes](../sandboxes-by-yield.md).

**Fix.** Only new runs count. See [the trace](../onsets-and-stored-backlogs.md#a-lost-zone-restarts-not-sandboxes).

**Test.** `TestRestartsDoNotKeepTheirTenantFromSpareSandboxes`.
