# Repair and the log's feed

## The problem

After a zone is lost, one follower of three is left, and every commit waits for it. The same follower feeds every store.
Each store that has copied a shard then reads the log from where its copy began. The follower kept only 256 batches parsed, or eight large ones,
so it parsed the log again for each store. On 222 machines that took 62% of its CPU, and the cluster [built a backlog](bugs/backlog-after-a-lost-zone.md).

It needed no repair to start. A slow moment makes batches large, so stores miss the cache, which keeps batches large.

## Method

    fleet -rate 12000 -cores 2 -duration 60s -warm-up 35s -kill follower -kill-at 1s -repair-at 35s -behind 20s

42 stores pull from one follower with two cores. Then 28 of them catch up from 10 to 30 s back. The logs were on a tmpfs, and all shared six cores of a busy machine.
Each row is one trial, but for the first. The latencies are of commits that were not parked, in the five-second periods of the repair.

| | follower's cores | commit p50, ms | commit p99, ms | the slowest repair |
| --- | ---: | ---: | ---: | ---: |
| release 0.5, three trials | 2.0, full | 171 to 509 | 430 to 1,177 | 12 to 14 s |
| turns in order of arrival, by themselves (a prototype, pinned) | 1.8 | 12 | 40 to 260 | unfinished after 35 s |
| always keeping an eighth of memory parsed, and those turns (the same) | 1.2 | 5 | 60 | under 5 s |
| turns for the hindmost and the foremost, keeping only 64 MiB | 1.7 | 5 to 6 | 35 to 47 | 9.1 s |
| **those turns, keeping an eighth of memory while stores catch up** | 1.15 | 8.6 | 152 | **1.7 s** |

Periods without repair had a p99 of 15 to 175 ms in the same trials, by whether the leader's collector ran. The 152 is of one period, which had two collections.
Lists without pointers and pooled buffers also halved what the follower allocates outside repair, from 23 KB a run to 11.5.

## The choices

**Keep much only while it is needed.** The prototype always kept 4 GiB, which the collector triples. Three sequencers on one machine would fill it for a repair that may never come.
Now the first store that is 16 MiB behind widens the cache, for a minute after the last. That costs one more parse of the stretch.

**Bound the cores, and make readers meet.** A bound alone puts repair off: 28 readers that each parse cannot gain on the log. No cache covers every copy's length either.
So every other turn goes to the hindmost reader, which soon runs in the wake of the next, and shares its parse. The fourth row shows that this is enough with no memory at all.
Giving it every turn would starve a store that serves reads and has slipped by half a second, so the others go to the foremost.

**Measure lag in bytes.** The prototype used 1,024 entries. Under overload that is 28 s of log, and those stores would have parsed with no bound.

## Dead voters stay

Five voters in three zones leave three after the loss of a zone with two, and every commit then waits for the slowest. Demoting the dead two would give back a spare.
But two of the three that are left share a zone, so they could acknowledge a commit that no other zone has. `init` and `node add` refuse that layout, because it breaks the promise about zones.
Demoting only one leaves four voters, and still needs three. So the operator replaces them, as [the manual](../docs/operations.md) says.
