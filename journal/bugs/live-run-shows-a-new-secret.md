# A live run showed a new secret

**Who found it.** A tester of tenants, a model that wrote none of the code.

**How it showed.** After a key was rotated, an older run printed it from `/cache`. Its log and its commit message had it in the clear.

**Cause.** What to mask was set once, at the run's acceptance.

**Fix.** Each masking takes the tenant's current secrets, and keeps all that the run has seen or been given.

**Test.** `faults/tenants/live-run-shows-a-new-secret.sh` and `TestAnOpenBranchFollowsItsTenantsSecrets`.
