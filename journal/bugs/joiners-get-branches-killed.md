# New workers got sound ones given up

**Who found it.** A tester of the nodes' health, a model that wrote none of the code.

**How it showed.** Every worker was cut off from the stores, so their work should have waited. Workers that joined meanwhile were cut off too, and yet the old one lost its lease and its open branch.

**Cause.** A worker counted as sound unless it said that it was cut off, and it says that only after eight looks. So silence was taken for proof.
The same held for a worker that had restarted, and for an idle one that noticed a common outage later than a busy one, since it probed one shard a second.

**Fix.** A worker is in doubt until enough stores of every shard have answered it, and again from the first look that misses one. The leader gives up nobody for a worker in doubt, though that still gets runs.
Every store is now probed once in four seconds. That is more probes than before in a cluster of more than twelve stores.

**Test.** `faults/health/joiners-get-branches-killed.sh` and `TestAWorkerThatHasReachedNoStoreReplacesNobody`.
