# One low store keeps its shards (open)

- **Who found it.** A tester of the stores, a model that wrote none of the code, by reading.
- **How it shows.** In a test of the planner, one low store of five keeps all six of its shards, though the manual says that they move.
- **Cause.** A low replica counts only while its shard has no majority with room. So a lone one has to fill up and fail first.
- **What was tried, and undone.** Counting every low replica. A store stays low until a scrub has freed what left, so it gave away all its shards and then took them back. A busy store is also low each time that its garbage builds up, so that never ended, and the copies made other stores low.
- **Tests.** `TestKnownOneLowStoreKeepsItsShards` shows it. `TestAStoreThatIsLowNowAndThenKeepsNoShardMoving` fails with the change that was undone.

A tester of that change, a model that wrote none of the code, put 160 files of 1 MiB on four stores with `retain 20`. One client then rewrote them, one to a run, for 200 s on a busy machine.

| stores, in MiB | counting every low replica | without that |
| --- | --- | --- |
| four of 200 | 78, 81 and 99 runs landed | 197, 237 and 130 landed |
| three of 300, one of 170 | the small one gave up its shards again and again, four times in the last 70 s | no shard moved in one trial. In the other, the small one filled up and lost them |

Shards still move often when all the disks are nearly full, as in the first row. A fix would give away only as many bytes as the store lacks, and take a shard back only with room to spare.
