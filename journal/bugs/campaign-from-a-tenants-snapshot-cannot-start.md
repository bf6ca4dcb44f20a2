# A campaign from a tenant's snapshot could not start

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** The operator's 'campaign start --from' another tenant's snapshot is accepted, and every run ends cannot_start.

**Cause.** The operator's campaign went to `default`, and not to the snapshot's tenant.

**Fix.** It finds the tenant as a single run does.

**Test.** `faults/operator/campaign-from-a-tenants-snapshot-cannot-start.sh`.
