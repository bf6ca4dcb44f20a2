# A branch never moved past its worker's gateway

**Who found it.** A tester of the nodes' health, a model that wrote none of the code.

**How it showed.** With one of two gateways cut off from the other worker, the branch stayed.

**Cause.** The worker asked only its own gateway.

**Fix.** It asks them in turn, and each tries every worker that it reaches.

**Test.** `faults/health/branch-never-moves-past-its-gateway.sh`.
