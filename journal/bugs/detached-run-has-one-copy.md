# A detached run's request had one copy

**Who found it.** A tester of what the journal admits, a model that wrote none of the code.

**How it showed.** Its gateway crashed and came back. When its worker was lost later, the run was killed beside two idle workers.

**Cause.** A second copy was made only if the gateway shared the first worker's zone.

**Fix.** Every request whose caller has gone is at two gateways, as far apart as the cluster has any: in two zones, on two machines, or in two processes. Where the worker is no longer matters.
Each holder makes another copy when the other is lost, leaves or stalls, or a safer gateway appears. The copy names the run's worker, and its holder waits there.
Asking the leader would have dropped the copy of a run that was still in the worker's queue.

**Test.** `faults/admitted/detached-run-has-one-copy.sh` and `TestASecondCopyMovesOnlyToASaferGateway`.

**Cost.** Every detached run waits for one call between gateways, and its request takes memory twice. That was not measured. A hung gateway delays the runs of about one second by a second, and is then passed over.

**Changed test.** `TestOnlyAResentRequestRestartsARunWhoseGatewayIsLostToo` relied on there being one copy. It now keeps the second gateway down until the first is killed. Its assertions are the same.
