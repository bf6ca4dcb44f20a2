# A revert in a tenant's name skipped its limits

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** The operator's `revert ID --tenant red` landed as red's commit, without red's check or prefixes.

**Cause.** Any revert kept the operator's rights.

**Fix.** Only one that names no tenant does.

**Test.** `faults/rollout/revert-as-a-tenant-skips-its-limits.sh`.
