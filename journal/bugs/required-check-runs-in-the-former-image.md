# A new required check ran in the former image

**Who found it.** A tester of tenants, a model that wrote none of the code.

**How it showed.** After `tenant set --image --required-check`, a live run passed the new check in the old image.

**Cause.** Every sandbox was made from the tenant as it was at the run's acceptance.

**Fix.** Each is made from the tenant as it is. If that changes before the commit, [the checks run again](new-rule-check-is-skipped.md).

**Test.** `faults/tenants/required-check-runs-in-the-former-image.sh` and `TestACommitPassesTheChecksOfItsMoment`.
