# Copies beside commits

## The problem

After a zone is lost, every store copies shards, and a body must be synced by both replicas that are left. About 2% of `tidewater`'s commits stage a body, which is twice the room under a p99.
In [the trial at full size](where-the-time-goes.md), commit p99 was 50 to 60 ms while shards were copied and the voters were quick, against 30 before the loss. The fullest store's machine was 13% idle.

On one machine, a build that split each commit's time showed staging at 1 to 4 ms at p90 before the copies, and about 50 ms while they ran. Reading the code gave four causes.

| cause | now | what a test counts |
| --- | --- | --- |
| Each copy wrote 4 MiB or more at a time, under the lock that staging needs, and several stood in line for it. The holder then waited for the lock on rows | Copies take turns of 1 MiB, and wait for each other elsewhere. No holder waits for rows | staging returns while a restore waits for rows |
| A shard that caught up applied up to 8 MiB of log under one hold of the lock on rows, while reads waited for the other shards to advance | The lock is let go after 512 records | the entries of one hold |
| Peers' pages and fetches went first, on the goroutines that serve reads | They have goroutines of their own, for half of the cores. A fetch of a few pieces still goes first | nothing |
| While any shard moved, every store flushed its rows each second in place of every five. Compaction took 21 to 28% of the stores' CPU | A store flushes early once for each step that waits for it | one early flush for a copy, at the joiner alone |

**The lock kept a promise.** It was held until restored pieces had rows, so that a scrub could not take their segment for finished and delete it. Having `Sync` wait for restores would have kept that too,
but a restore can wait for room on a full disk, and only a `Sync` frees any. So a restore now holds back the place up to which segments count as finished.

A segment of their own for copies would spare staging even one turn. It was not built, since recovery and the scrub rest on one order of all records.
