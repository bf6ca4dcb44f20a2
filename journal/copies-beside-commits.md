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

## What each gained

**The turns.** Four copies each restored 120 MiB into one replica, on ext4 with a journal, while a body was staged every 10 ms. The three versions alternated three times.

| | staging p50, ms | p90, ms | the copies, MiB a second |
| --- | --- | --- | --- |
| before | 46, 43, 53 | 75, 54, 72 | 313, 297, 264 |
| no holder waits for rows | 39, 45, 37 | 87, 59, 49 | 288, 316, 390 |
| **and turns of 1 MiB** | 8.8, 5.3, 10.2 | 25, 13, 24 | 147, 235, 128 |

So the turns halve the most that copies can write. A store that has staged nothing for 10 s therefore does not cut them short, and then wrote 325, 312 and 529 MiB a second.
Nothing else wrote rows in this trial, so it cannot show what the second row gains.

**All four together,** on a cluster of six stores that lost the leader's zone at 350 inline runs a second on 400,000 files. The four stores that were left shared two cores and a disk that others used.
Old and new alternated on seeds 21 to 23, and no trial had a violation. A build ran beside the new one of seed 21.

| in the first 15 s of the copies | before | after |
| --- | --- | --- |
| the stores' CPU in compaction, over 12 s | 2.7, 3.1, 3.4 s | 1.0, under 0.2, under 0.2 s |
| staging at p90, of about 100 commits | 28, 92, 23 ms | 24, 17, 31 ms |
| lookups that waited over 25 ms | 451, 504, 362 | 487, 314, 538 |
| the longest copy | 8, 15, 8 s | 10, 11, 10 s |

**Only the first row is a gain that this cluster shows,** and some of that compaction is only put off. We had expected the other rows to fall too. There the stores wait for each other's cores and disk,
which no lock in one of them changes. So the shorter steps and the goroutines for copies have no measured gain. They need stores on machines of their own.

## What still stands in the way

- **Stores are short of CPU during a repair,** and about half of theirs goes to packets: the tunnel alone took 16% of a machine that was 43% idle before the loss. Those are mostly lookups.
- **A copy has no one cost.** Of the stores' CPU, reading pieces took 11%, sending 10%, receiving 12% and writing them 6%.
