# The slowest voter

## The problem

At 1cf97474, commit p99 was 459 ms over a trial at full size that lost the leader's zone. [The same trial at 09f51df0](where-the-time-goes.md) gave 70 ms.
The old trial's history is gone, so we cannot say which fix gained that. Its hosts took twice as much CPU, and its long runs piled up.

But the typical commit still took twice as long after the loss. **We first blamed the copies of shards,** which a trial on five shared cores seemed to confirm.
The history, by the second, says otherwise. Copies began at second 131.

| seconds | commit p50, ms | shards are copied | what the host took of one follower's machine |
| --- | ---: | --- | ---: |
| 80 to 90 | 14 | no | none |
| 110 to 130 | 27 to 37 | no | 38 to 46% |
| 140 to 160 | 14 to 17 | yes | 4 to 11% |
| 160 to 200 | 20 to 30 | yes | 29 to 39% |

Three of five voters were left, so every commit waited for that follower. Its own work filled a quarter of its machine.
We infer that it waited for its host each time that a processor had to wake. A sync of a growing file wakes many: the data is written, the file system's journal
is written by a thread of its own, and the disk is flushed twice.

Of the 4,157 commits over 100 ms, 2,189 were parked, 811 met the failover, and about 500 came in seconds 110 to 114, as that follower's host grew busy. Together they are 0.53% of all.

## Options

| option | verdict |
| --- | --- |
| demote the dead voters | [refused before](repair-and-the-feed.md#dead-voters-stay): two voters of one zone could then acknowledge a commit |
| `fallocate` the segment | not built. Writing into such an extent still changes metadata |
| reuse trimmed segments | not built. It writes nothing twice, but no segment is trimmed before 512 MiB, and opening would search up to 64 MiB of old records |
| zero the next segment in the background | not built. It needs a goroutine in code that has none, and its 64 MiB would compete with the log's own syncs |
| **write zeros ahead, with the group that makes the file longer** | one sync in a hundred pays for the rest |

[An earlier entry](ten-times-the-commits.md#the-commit-path) had measured a gain of 28% for a zeroed log, and left it. This machine's own disk has no journal, which hides most of the gain.

The format is unchanged, since every release takes bytes after the last group for a torn tail. Zeros are at most 1 MiB and a quarter of the segment so far, so a small log stays small.
A group over 256 KiB gets none: a disk that is short of bandwidth makes groups grow, and must not be given twice the bytes.

## The gain

Saves of one entry to the real log, on ext4 with a journal, on a loop device of a busy machine. Old and new alternated. Entries of 10 KiB are about those of 4,000 runs a second, and 90 KiB of 40,000.

| for each save | writes and flushes, as the device counts them | flushes | KB | p50, ms | p99, ms |
| --- | ---: | ---: | ---: | --- | --- |
| 10 KiB, appended | 3.0 | 2.0 | 34 to 38 | 3.2, 2.0, 1.8 | 21, 15, 20 |
| 10 KiB, over zeros | 2.0 | 1.0 | 25 | 0.5, 0.7, 0.8 | 4, 8, 7 |
| 90 KiB, appended | 3.0 | 2.0 | 114 | 3.5, 4.6, 2.3 | 61, 19, 14 |
| 90 KiB, over zeros | 2.1 | 1.1 | **181** | 0.9, 1.0, 1.6 | 10, 8, 15 |

Then real sequencers with no spare voter, all on one such device, on five cores. The driver has no seed.

    fleet -rate 4000 -sequencers 3 -stores 9 -cores 2 -duration 22s -warm-up 7s -kill follower -kill-at 1s -repair-at 0

| | commit p50, ms | p99, ms |
| --- | --- | --- |
| appended | 18.9, 13.6, 12.5 | 53, 47, 59 |
| over zeros | 7.8, 4.4, 4.9 | 31, **179**, 26 |

The 179 is from one spell of half a second, which we did not trace. Others used the disk meanwhile. A disk whose syncs are quicker will gain less.

**The cost** is 59% more bytes at 40,000 runs a second.

**The simulation would have gone blind.** Its disk tore only what was appended to a file, so a power cut would always have dropped the whole of a group that replaced zeros. It now tears those too.

## Lost sequencers in a store's round

A store takes the sequencers in turn, for its pulls and for their hedges, and the lost ones kept their turns. With two of five lost, a read that waited for the slow follower
could wait for three hedges in place of one. A store that left the leader could also wait 150 ms for a lost one. Silent sequencers are now passed over.
That was found by reading, and is tested but not timed.

## What still stands in the way

- **A commit waits for the slowest of the voters that are left,** until the operator replaces the lost ones. Fewer wake-ups make that shorter, and cannot end it.
- **The failover** stopped commits for 0.52 s, which is 0.1% of a trial of 200 s. Voters wait 0.35 s on purpose before they stand, and 40 ms more for each lost one whose turn is earlier.
- **The typical commit** took 13 ms before the loss. Three round trips are 6 of them, and sharing a batch up to 2. We did not split the rest.

## At ten times the size

What [broke there](forty-thousand-a-second.md) has been mended since: [the parsed log](repair-and-the-feed.md), [hot files](hot-things.md), [the collector](a-cheaper-mark.md), and [the table's doubling and snapshots](ten-times-the-commits.md#snapshots-and-the-index).
We suspected that planning 252 shards on 42 stores would hold the deciding thread after a loss. It takes 1 to 5 ms.

    fleet -rate 14000 -cores 3 -duration 110s -kill-at 50s -repair-at 75s -behind 15s

That nearly fills five cores. With the logs on a tmpfs, one trial landed 13,855 a second at a commit p99 of 41 ms, and 28 repairs took 2.5 s at most.
The leader took 1.2 cores, with its thread 22% busy, and the one follower 1.0.

**The sequencers' sending is the limit that no trial has tried.** At full size the leader of five sent 18 MB a second, so at ten times that it would send about 180. By the follower's allocations,
feeding 42 stores takes about 3 KB a run, or 120 MB a second. With three sequencers, one follower sends all of that once a zone is lost, and every commit waits for it.
