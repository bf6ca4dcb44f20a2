# A shard with no replica up was copied

The leader gave such a shard a new replica, which had nothing to copy from. After 15 s that sound store was called `stalled`.
The copy also kept one of the store's four places for copies, so four of them stopped its repairs of other shards.

Placement now starts no copy while every holder of the shard is down. One that is under way is kept, since the joiner may
have the only copy that is up. It takes no place, and its store is not judged by it.

Tests: `TestAShardWithNoReplicaUpIsNotCopied`, `TestACopyThatLosesAllItsSourcesIsNoStall` and `TestCopiesWithNoSourceHoldUpNoRepair`.
