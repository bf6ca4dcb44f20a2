# A gateway with no stores kept its clients

**Who found it.** A tester of nodes' health, a model that wrote none of the code.

**How it showed.** It stayed `up`, and half of all new clients waited there for 15 s for each read.

**Cause.** Only workers watched their way to the stores, and a client's probe needs only the leader.

**Fix.** Gateways watch it too. One that is excluded for it turns calls and probes away at once. Calls still wait there in the first 10 to 15 s of a cut. See [what `up` means](../what-up-means.md).

**Test.** `faults/health/gateway-without-stores-keeps-clients.sh`.
