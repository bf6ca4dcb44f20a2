# Bodies go in append-only segments, and rows have no write-ahead log

**The problem.** At 25,000 commits/s each replica must sync 75,000 bodies of 2 KiB a second, 150 MB/s, and the budget
for all roles together is about 600 µs of CPU per commit. Bodies never change, so compacting them buys nothing.

**Options.** Commit 05179e2 has all three in `internal/replica/rivals_test.go`. Each syncs 256,000 commits of three
bodies in groups of 32 commits, with keys in order within each of 12 shards. One run each, on a shared 32-core EPYC VM
at a load average of 20. CPU includes background work.

| bodies in | CPU µs per commit and replica | write amplification |
| --- | ---: | ---: |
| Pebble | 82 | 2.6 |
| Pebble with value separation | 73 | 3.8 |
| segments | 17 | 1 by construction |

Wall time was the same for all three, 0.8 ms a group. The figure for segments leaves out the row that later points at
each piece. Segments won by about 170 µs per commit over three replicas. The price is our own checksums, recovery and
compaction, in `segments.go` and `scrub.go`.

**Rows.** With bodies synced apart, every row can be made again from the cluster's log, so Pebble's own log is off and
the durable index moves at each flush. We did not build the alternative. It would have cost a second write of each row.

**Tuning.** `BenchmarkStageAndApply`, all variants side by side at a load average of 137, in CPU µs per commit:

| change | |
| --- | ---: |
| none (32 MiB memtable, compaction at 8 sublevels) | 121 |
| 8 MiB memtable | 168 |
| 96 MiB memtable | 113 |
| compaction at 24 sublevels | 110 |
| 16 KiB blocks | 116 |
| no compression | 118 |
| an older, row-oriented table format | 112 |

Only the small memtable is clearly outside the noise. We took 64 MiB and 12 sublevels.

**Wrong guesses.**
- We expected a small memtable to win by staying in the CPU's cache. It lost, since every flush adds a sublevel that
  overlaps all the names.
- Taking on a shard was not synced, and staged pieces of a shard that the store did not hold were treated as garbage.
  The simulator lost an acknowledged commit's bodies that way: power loss right after the first staging, and then no
  leader for two flushes. Such pieces are now kept until the configuration says that the shard is elsewhere.
