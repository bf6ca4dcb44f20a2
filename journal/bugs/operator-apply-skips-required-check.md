# The operator's `apply` skipped the required check

- **Found by.** A tester of tenants' guards and bad input, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Reviewed work landed unchecked as its tenant.
- **Cause.** The apply had the operator's rights.
- **Fix.** Applied changes always have their tenant's check and prefixes, and so does an import that names a tenant.
- **Test.** [faults/tenants/operator-apply-skips-required-check.sh](../../faults/checks/operator-apply-skips-required-check.sh), which fails at 9887434.

Two existing tests relied on the skipped check, and now set it later.
