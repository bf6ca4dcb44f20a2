# A gateway that was cut off kept its queues

**Who found it.** A tester of the queue, a model that wrote none of the code.

**How it showed.** Cut off from the stores, the workers or the other gateway, it still reached the leader. Its campaigns stood still, and no run could be queued.

**Cause.** A gateway was judged only by its lease.

**Fix.** The leader excludes such a gateway while another is sound, and an excluded one schedules nothing. See [what `up` means](../what-up-means.md).

**Test.** `faults/queue/cut-off-scheduler-keeps-the-queue.sh`, `TestACutLinkIsBlamedOnOneEnd` and `TestAGatewayWithNoStoresKeepsItsQueuesUnlessAnotherIsSound`.
