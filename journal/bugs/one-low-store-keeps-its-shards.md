# One low store kept its shards

- **Who found it.** A tester of the stores, a model that wrote none of the code, by reading.
- **How it showed.** In a test of the planner, one low store of five kept all six of its shards, though the manual says that they move.
- **Cause.** A low replica counted only while its shard had no majority with room. So a lone one had to fill up and fail first.
- **Fix.** That exception is gone. Shards leave a store for as long as it is low, and come back only where they fit.
- **Cost.** A store stays low until a scrub has freed what left, so it gives away more than it must. On a running cluster, a low store of 200 MiB gave up all 15 of its shards and took 14 back.
  Under steady writes it did so twice and kept 11. In both trials nothing moved in the last 110 s, and `verify` passed.
- **Test.** `TestOneLowStoreGivesShardsToThoseWithRoom`.
