# A commit that one store had applied was lost with old disks

- **Found by.** A tester of the core, a model that wrote none of the code.
- **How it showed.** Two stores of three were stopped, and a commit was acknowledged. Every sequencer then came back on an old disk, with those two stores and without the third. The commit was gone, and new ones took its version.
- **Cause.** A restart hears from two replicas of three, but a commit needed none. The two sets need not meet.
- **Why waiting for all stores is no fix.** Take the old disks and the two stores. They are byte for byte what a cluster has that made no such commit and then lost its third store for good. That one must start, so whatever starts it starts the other.
- **Fix.** The other side of the quorum. Nothing commits unless some shard has a majority of its replicas running, and each of those applies the whole log.
- **Cost.** With two stores of three down, small commits used to go on, and now wait. With more stores, only a loss that leaves every shard short stops them.
- **What remains.** The leader takes 5 s to notice a store that dies without a word, and a store syncs every 5 s. To close that, each commit would wait for a second round of syncs, on the stores. With every sequencer's disk old at once, the first promise's conditions are not met either.
- **Tests.** `TestNoCommitIsMadeThatOnlyAMinorityOfStoresCouldWitness`. The tests of slow stores got two more stores, so that they still commit while two replicas of their shard are down. Their loads and limits are unchanged.
