# A small store copied shards for ever

- **Who found it.** A tester of the stores, a model that wrote none of the code, by reading. On a running cluster, a store of 80 MiB was then still full after 70 s, with no shard. With the fix it kept three.
- **How it showed.** A store with less than an equal part of room was given four shards, turned low, lost them all, and was given them again.
- **Cause.** Placement knew only how many shards each store had, and which disks were low.
- **Fix.** Each scrub adds up the shards' sizes and the garbage. Stores report those sizes and their room, and a copy starts only where it fits. Sizes are unknown until a source's first scrub, or if all are of release 0.4, and the old rule then applies.
- **Test.** `TestASmallStoreGetsTheShardsThatFit`.
