# `retain` makes a store of values grow

- **Who found it.** A tester of the stores, a model that wrote none of the code.
- **How it showed.** With 40 MiB free, `retain 1` over 550 MiB of old context values took the last byte of the disk, for good.
- **Cause.** Collection only wrote tombstones, and nothing asked for a compaction. Pebble's own were sized for a large disk, and one that found no room waited with its inputs and its outputs.
- **Fix.** A store that lacks room compacts each shard of which it has deleted a sixteenth. A compaction that would take the last of the disk fails, which frees its outputs.
  Tables, write buffers and segments are sized by what a full disk has spare, which changes nothing from 20 GiB up.
- **Test.** `faults/store/retain-does-not-free-values.sh`.

Files that an earlier release wrote on a small disk keep their size, and may need more room to rewrite than is left.
