# A joiner was told to delete the last copy of a shard

- **Who found it.** The model that wrote the two passes suspected it, and a tester showed it.
- **How it showed.** With every replica of a shard down, a joiner that failed, was excluded or ran low on disk lost its place, and so would delete the current state.
- **Cause.** A join was given up to make way for another, even when no other store had anything to copy from.
- **Fix.** It is kept while no replica or leaver is up.
- **That fell short.** A replica that was up with an empty disk counted too. Now an unwanted joiner becomes a leaver, unless a majority of the replicas is up and has caught up. A leaver goes only when all have caught up and one is up.
  Keeping it as the joiner would have been as safe, but would block every repair while the replicas are stuck. The price is that a joiner with a low disk may go on copying until the shard is repaired.
- **Test.** `TestAJoinerIsKeptWhileNoOtherStoreHasItsShard` and `TestNoCopyIsDroppedUntilAReplicaThatHoldsTheShardServes` in [next_test.go](../../internal/sequencer/placement/next_test.go).
