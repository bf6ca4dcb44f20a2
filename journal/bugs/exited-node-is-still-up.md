# A node that had exited was still `up`

**Who found it.** A tester of nodes' health, a model that wrote none of the code.

**How it showed.** A rolling restart by the manual stopped the second gateway before the first was back.

**Cause.** No role waited for a heartbeat to say that it was stopping.

**Fix.** Every role waits up to a second for the leader to hear of it, and the leader logs it. For a process that was killed, `status` tries the port of each node to which its gateway has no connection, and shows `unknown` if that is refused.

**Test.** `faults/health/exited-node-is-still-up.sh` and `faults/health/exited-process-is-up.sh`.
