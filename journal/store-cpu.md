# What a store need not do for each commit

**The problem.** On `commit-path` the three stores took 381 µs of the 1,100 that a commit cost. No function stood out, but
kinds of work did. Of one store's time, putting rows in Pebble's memtable and flushing it were 20%, lookups 16%,
looking for receipts that were not there 6%, and copying and collecting staged bodies about as much.

The target was 170 µs. **It was missed: they take 225 to 270.**

## Result

16 of 32 quiet AMD EPYC cores, 512 agents, checker on. Each figure is one run of 7 or 10 s. The first run on a fresh machine
is always slow, since its memory has never been touched.

| | stores, µs a commit | commits/s |
| --- | --- | --- |
| 9ef6d48 | 448, 364, 381 | 11,228, 12,650, 12,528 |
| d977806: all of the next section | 294, 253, 258 | 14,314, 14,366, 14,447 |
| d6f56bc, with other roles' gains and a stager that rests 1 ms | 392, 260, 248 | 12,111, 16,017, 16,399 |
| the same, fed by the leader | 273, 262, 252 | 15,254, 15,898, 16,406 |
| and with only as many threads as the load needs | 254, 237, 229 | 15,748, 16,672, 16,905 |
| and with the stager resting 2 ms again | 242, 224, 238 | 15,815, 17,033, 16,282 |
| 256e6e5, against 401 and 11,783 for 9ef6d48 just before | 269, 225 | 15,795, 17,393 |

In those last runs the client of the stores took a worker 59 µs a commit, against 101 before. A worker's peak memory went from 0.5 to 1.1 GiB, and a
store's from 0.6 to 0.8. The last run was quick enough for compaction to begin, which was 11% of its profile.

On `tidewater` at scale 1 for 30 s, with inline agents on all 32 cores, the stores went from 1,905 to 1,388 µs a commit and from 1.5 to 1.75 GiB each. That is one run
each, and the first had the fresh machine. Lookups fell from 23% of a store's time to 8%, because all 2M entries now fit. Listings, at 23%, are the
largest part. Commit p99 was 29 ms before and 61 ms after, with every role's changes between the two.

## What was built

| work | what replaced it | one store's µs a commit, before and after |
| --- | --- | ---: |
| eight random inserts into the memtable | seven of the rows wait in a list, and go in sorted (`deferred.go`) | 17 and 6 |
| a receipt looked for in every level | a Bloom filter, asked on the connection's reader | 7 and 0.5 |
| three cache misses in a row for each name | one flat table, touched for a whole request first | 9 and 2 |
| nine of 23 files fetched again by the worker | the same table in the worker, and 512 MiB for it | 10 and 5 |

Reads also share one goroutine while they are brief, and staged bodies and replies use buffers again. Those were not
measured alone. The second and third rows are from profiles on a busy machine.

**Why rows are revealed, and not read from the list.** Reading it needs a merged iterator under every scan. But a row may
be stored ahead of its position, so a reader can just move the rows that it needs. The worst case, in which every row is read
at once, is the old cost. With compaction running, `BenchmarkStageAndApply` with bodies of 64 bytes took 32 and 37 µs a commit over 960,000
commits, against 54 and 59 before.

**Why a clock.** The cache of two generations kept what was used in the last half of its capacity. It held 1.2M of
`tidewater`'s 2M files in a store, and began to forget at a quarter of `commit-path`'s in a worker.

## What did not help

- **Feeding from the leader** (6d7fa6c). A worker saw lookups take 11 ms, and we blamed the round in which a follower learns of a
  commit. But a store held a lookup for only 0.9 ms, and the leader made that 0.8.
- **A rest of 1 ms between syncs** (the same commit). It made half as many syncs again, for no more commits.
- **No compression in the first level, or blocks of 32 KiB there:** 35 and 37 µs, and 32 and 35, in the benchmark above.
- **Chaining each row as it is deferred** cost 1.4 µs a commit in cache misses. A reader now chains them all at once.

Not built: gathering many runs' lookups or bodies into one call, and caching a worker's own commits. Both pay only when a few workers
carry all the runs. With 250 workers and 40 tenants there is nothing to gather, and the next reader is elsewhere.

## Slow stores

A build that slept 1 ms for each KiB of log stood in for a slow store. One run each, on six cores.

With one slow replica of three, and 32 agents, the added wait had a p99 of 98 ms against 33 ms without it. Each second the client
forgot that the store was slow, and a batch of reads found out again. Now only a copy of a read finds out, and the p99 was 31 ms.

With all three slow, 2,000 runs a second that only add to counters were offered for 25 s, and the stores could apply 650.

| | versions that the stores were behind |
| --- | --- |
| no brake | 37,431 at the end, and growing |
| new runs wait while a store has a backlog (6d7fa6c) | 8,643, then 32,108: the runs that had waited started together |
| they also start only 256 at a time | 721 to 2,540 throughout |

The leader could refuse runs instead, but only a tenant that is over its share may be refused. The brake sees only the
quickest replica. Two slow ones let the log grow until a disk was low, so for that case the leader does refuse, beginning with the tenants that commit
most for their weight. It counts bytes and not seconds: a lag in time goes on growing while runs are refused, which would make outages of minutes.
Two stores were given 3% of a core each, under a flood of 24 MB/s and a quiet tenant, for 80 s on 4 cores:

| rule | a sequencer's folder | the quiet tenant's refusals |
| --- | --- | --- |
| a store that copies is always excused | 1.9 GB, with nothing refused: slow stores copy | 0 |
| and only one that came back; but a late heartbeat excuses too | 734 MB, and growing | 0 |
| lag as of the heartbeat | 559 MB | 304 of 794: once the flood had been refused for 30 s, it was the heaviest |
| a refused tenant keeps its load | 627 MB | 0 of 794 |

## What is left

Each replica receives, decrypts, copies twice, writes and syncs 6 KiB for a commit, which is about 20 µs. Rows take as much again, and
so do lookups with their replies. Fewer would need another stored format: history in segments, and no row for a small file's piece.

## When deferred rows are written

The rows of paths, pieces and receipts wait in memory, unsorted, until a shard has about 3 MiB of them or the store
flushes. Then they go to Pebble in order. A read that needs one of them sooner moves it there first.

## The settings for slow stores

| who applies too slowly | what happens |
| --- | --- |
| one replica of a shard | reads avoid it, and staging needs only the others. It catches up from the log, or copies a peer |
| all but one | the same, but the log cannot be trimmed. Once they have lost 512 MiB of ground, the tenant that commits most for its weight is refused with `store_lag`. Others follow in that order, and at 1 GiB all |
| every replica | runs that read the shard wait, and so do new runs whose ids it holds. With many stores those are few, since three stores [seldom share](../internal/sequencer/placement/placement.go) more than one shard. Each run starts by asking a store whether its id has a receipt. A store says no at most 256 times for each stretch of the log that it applies, and not at all while it is over 1 MiB of its own part behind. After a start it does not answer that question until it has caught up, and put up to 260,000 rows in its cache |

Ground is counted from the closest that a store has been since it started or came back, or since the last election. So nothing is
refused only because a replica is down, or has come back and is copying or catching up. While one is down, one slow replica counts as "all but one".

Runs that wait count against their tenant's quota of live runs, and after 5 seconds a gateway answers `unavailable`.
A store holds one reply of the log at a time, so a backlog takes none of its memory. One that syncs too slowly refuses a
tenant's pieces once 256 MiB wait and 16 MiB of them are that tenant's, and everyone's at 1 GiB.
