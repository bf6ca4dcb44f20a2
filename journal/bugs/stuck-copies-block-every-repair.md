# Stuck copies block every repair

- **Who found it.** A tester of the stores, a model that wrote none of the code.
- **How it showed.** A few shards lacked bodies that only two dead stores had. Dozens of other shards then stayed at one replica for good.
- **Cause.** Copies that could not end kept a store's four places. A stuck shard was credited with the work of others, so it did not look stuck, and it held back the feed that it shared with them.
- **Fix.** A copy that makes no progress takes no place, and shards whose replicas are all stuck are copied last. A store sets aside every shard that lacks a body at once, feeds those apart, and credits them with no work.
  A peer's copy now delays the collection of its own shard only, and not on a disk that lacks room.
- **Test.** `faults/store/stuck-copies-block-every-repair.sh` and `TestStuckCopiesHoldUpNoOther`.

Taking a stuck replica for no source at all would be wrong: one whose disk is frozen can still be copied from.
