# A live run kept a withdrawn secret and host

**Who found it.** A tester of tenants, a model that wrote none of the code.

**How it showed.** An attempt that began after both were taken away still had both.

**Cause.** Every sandbox was made from the tenant as it was at the run's acceptance.

**Fix.** Each is made from the tenant as it is, and each command of an open branch gets the secrets of its own start. The proxy looks at the current hosts for each connection, and each second for an open tunnel.

**Test.** `faults/tenants/live-run-keeps-withdrawn-secret-and-host.sh`, `TestAnOpenBranchFollowsItsTenantsSecrets` and `TestAWithdrawnHostIsRefusedAndItsTunnelsEnd`.
