# A removed gateway took its runs' restarts along

**Who found it.** A tester of nodes' health, a model that wrote none of the code.

**How it showed.** After `node remove` and SIGTERM, a run that the gateway had placed was killed at its first loss.

**Cause.** The gateway handed its requests over only on SIGTERM, when the others already refused its calls.

**Fix.** There are always [two copies](detached-run-has-one-copy.md). A gateway that is drained also hands everything over, and the leader removes it only once it says so, stops or is lost. That covers a successor that was added a moment before. Its queues move at the drain, or their commits would keep the removal waiting. Removal waits for two heartbeats and up to a second more.

**Test.** `faults/health/retired-gateway-takes-restarts.sh` and `TestAGatewayIsRemovedOnlyOnceItHasHandedOver`.
