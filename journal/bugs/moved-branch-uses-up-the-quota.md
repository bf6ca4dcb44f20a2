# A move used up a tenant's bytes

**Who found it.** A tester of tenants, a model that wrote none of the code.

**How it showed.** After one worker's restart, a tenant that had committed ten bytes was over `--max-bytes`.

**Cause.** The move's snapshot was charged like any other, for good.

**Fix.** A move stores nothing: see [the hand-over](../handing-over-a-branch.md).

**Test.** `faults/tenants/moved-branch-uses-up-the-quota.sh`.
