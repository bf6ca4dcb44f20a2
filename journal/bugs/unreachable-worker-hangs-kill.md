# An unreachable worker hung `kill --tenant`

**Who found it.** A tester of nodes' health, a model that wrote none of the code.

**How it showed.** A joined worker that the gateways cannot reach stays 'up', and for as long as it does 'kill --tenant' hangs with no message, far past the client's 30 s of patience.

**Cause.** The kill fails while a worker cannot be asked, and the client tried again without end.

**Fix.** No change was aimed at it. It began to pass with [the client's patience](client-never-gives-up.md), by reading. Such a worker is now [shown as stalled](../what-up-means.md).

**Test.** `faults/health/unreachable-worker-hangs-kill.sh` and `faults/health/unreachable-worker-is-up.sh`.
