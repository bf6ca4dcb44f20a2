# One low store kept its shards

- **Who found it.** A tester of the stores, a model that wrote none of the code, by reading.
- **How it showed.** In a test of the planner, one low store of five kept all six of its shards, though the manual says that they move.
- **Cause.** A low replica counted only while its shard had no majority with room. So a lone one had to fill up and fail first.
- **Fix.** That exception is gone. Shards leave a store for as long as it is low, and come back only where they fit.
- **Cost.** A disk that is low for a short while now causes some copies.
- **Test.** `TestOneLowStoreGivesShardsToThoseWithRoom`.
