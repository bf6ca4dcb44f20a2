# `default`'s quota shut out the operator

**Who found it.** A tester of tenants' guards, a model that wrote none of the code.

**How it showed.** Once `default` was paused or over `--max-bytes`, the operator's typed calls and its revert of another tenant were refused.

**Cause.** The leader held every run against its tenant.

**Fix.** Pauses and quotas bind only a run's owner, at the leader and at gateways: see [the rule of ownership](default-reverts-the-operators-commits.md).

**Test.** `faults/tenants/default-quota-shuts-out-the-operator.sh`, and `TestTheOperatorsWorkIsNotTheDefaultTenants`.
