# A revoked tenant held back `retain`

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** One open call kept all later versions, after its token was revoked.

**Cause.** Nothing looked at the token again.

**Fix.** Every pin of a tenant's ends with its token.

**Test.** `faults/rollout/revoked-tenant-holds-back-retain.sh`.
