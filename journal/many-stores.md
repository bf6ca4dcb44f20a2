# What more stores cost

**The problem.** Each run was dearer with more stores. The target was that 24 take at most 1.25 times the CPU that 3 do.
**It was missed.** Both became about three times cheaper at a low rate, so the ratio fell only a little.

    branchyard up --allow-inline --workers 18 --shards 24 --stores 24
    branchyard bench tidewater --scale 0.1 --agents inline --duration 26s --drain 1s --seed 7

One run each on a quiet machine of 32 cores. CPU is the stores' alone, for each commit of the second half. At scale 0.5 that includes the compaction after loading.

| runs a second | commit | 3 stores, µs | 24 stores, µs | ratio | commit p50 / p99 with 24, ms |
| ---: | --- | ---: | ---: | ---: | --- |
| 400 | eb55a06 | 3,992 | 13,334 | 3.3 | 5.3 / 10.7 |
| 400 | c29d2bc | 1,542 | 4,334 | 2.8 | 2.4 / 5.3 |
| 2,000 | eb55a06 | 1,712 | 5,097 | 3.0 | 15.5 / 33.1 |
| 2,000 | c29d2bc | 1,336 | 2,773 | 2.1 | 5.8 / 14.6 |

With eight times the stores and five times the runs, a run takes 1.8 times the CPU.

## Each change

These are counts for each commit with 24 stores, from a busy machine, at `--scale 0.05 --rate 400`, where a commit takes 1.4 attempts.
[Deltas](rewrites-as-deltas.md) came first.

| change | what it counts | before | after |
| --- | --- | ---: | ---: |
| A store pulls the log when a read needs it (118fb64) | packets. The next row's part of this is about 3 | 95 | 41 |
| Stores overlap, and a lookup asks the fewest that hold its names (f581d7b) | lookups | 9.6 | 8.3 |
| Background work shares one beat, and listings come from memory (c8137a2) | switches, on one thread | 76 | 66 |
| Cached bodies are read without telling Go's scheduler (c0ec1bd) | the same | 66 | 33 |
| A batch is parsed once for all stores (8e18611) | µs at the sequencers, in `BenchmarkCut` | 34 | 6.5 |

**We had blamed the calls, and it was the log.** Every batch woke every store, acceptances included, and that was three quarters of the packets. Pulling on demand costs the first read
at a new version a round trip, so a store with six reads for each pull does not wait to be asked. A client sends its next read at that version to the store that has just answered one.
With 16 agents, `commit-path` landed 1,553 a second against eb55a06's 1,710, which may be that round trip. A check for [late reads](late-reads.md) may now be 50 ms out of date, which can cost a conflict and never a wrong answer.

**An ordinary `pread` wakes Go's monitor thread,** which then looks around every 20 µs. It was a quarter of a quiet store's CPU, and is now 8%.

**A store used only a part of its cache.** Its memory was divided among the cluster's shards and not among its own. With 12 stores and 10M files on separate machines, 65% of a store's
CPU went to seeking entries and listings in Pebble. Nothing showed on one machine, where three stores hold everything.

## Why the ratio stays

A run reads ten files that have nothing to do with each other. With 3 stores an attempt takes two lookups, and with 24 about six. At these rates each is a wake-up, which costs more than its work.

| way | why it was not built |
| --- | --- |
| Relay lookups through gateways, and batch them for each store | At 400 runs a second there is nothing to batch within a few milliseconds. At 40,000, the gateways would pass every byte twice, and about as many packets as the stores were spared |
| A mirror of names in each gateway | Bodies that it lacks still come from their stores. We estimate 3.5 calls against 2, for 4 GB in each gateway at 20M files |
| Place by subtree | A directory already is on one shard, which helps real agents. These reads are spread over all directories |
| Drop the gateway's call for a receipt | It is one call with any number of stores, and the brake depends on it |

## Slow stores

Some stores were stopped for 90 ms in every 100. One run each of `tidewater --scale 0.1` for 16 s, with 24 stores and 96 shards. The three are all the replicas of one shard.

| slow stores | eb55a06: commit p99 | added wait p50 | c29d2bc: commit p99 | added wait p50 |
| ---: | ---: | ---: | ---: | ---: |
| 0 | 8.7 ms | 12.3 ms | 4.0 ms | 9.0 ms |
| 1 | 7.4 | 11.8 | 4.8 | 9.9 |
| 3 | 9.8 | **70.6** | 3.8 | 9.3 |

Stores used to form separate groups of three, so a slow group had the only copies of an eighth of the names. Now three stores seldom have more than one shard to themselves.
The price is that more pairs of stores share a shard: with these sizes, losing any two at once is likely to stop staging for one or two shards. It used to stop twelve, one time in eleven.
Reads go on, and so do commits that stage nothing there.

With one slow store of three, `commit-path --concurrency 16` had a commit p99 of 7.1 ms, against 7.5 with none. But its added wait p99 was 28 ms against 16: a store that stalls
by turns passes one trial in five. It must now pass three in a row. On a busy machine, two runs each way could not tell the difference.

## A lockfile and a thousand workers

Every worker that sets a key needs every edit. At 40,000 runs a second that is 1,200 edits a second to each of 1,000 workers, from three stores. Each was read from the rows for each worker and sent
with its entry, about 220 bytes, which would have been 88 MB/s from each store. An edit is now encoded once, in about 70 bytes (67569d9). These are sums, and were not measured at that size.
Each worker still fetches the whole file once: 10 GB in all, for a lockfile of 10 MB. Large reads are no longer hedged after 20 ms, which would have tripled that.

## What did not help

**An import that waits for the third replica** (888aed7, removed in a5e0af4). A store that is slower than its peers misses bodies, and fetches them from those peers afterwards. We let staging wait
for it, for as long again as the majority had taken. Pieces fetched during a load of 600,000 files, with one store stopped for a part of the time:

| the store runs for | without | with |
| ---: | --- | --- |
| 75% | 48,126 | 11,505 |
| 60% | 101,792 and 109,631 | 145,556 and 94,901 |
| 40% | 123,772 | 114,545 |

## `commit-path` is no faster

It replaces its files outright, on three stores that are never idle, so little of this applies. On 16 quiet cores, alternately, eb55a06 landed 20,149, 20,299 and 20,776 a second, and 67569d9 20,147, 20,234 and 20,790.
The stores took 185 to 193 µs a commit against 207 to 212, and workers the same as before. **Three times PostgreSQL was not reached:** it needs a third less CPU over all roles.
Of a store's time, writing and syncing bodies is 16%, receiving 14%, applying the log 17%, lookups with their replies 20%, and rows on their way to disk 11%.

Caching a worker's own commits might save 3%, with two workers. It was left out: a wrong guess about which submission had committed would be a wrong read.

## Trials with more stores, and slow ones

These are of release 0.2 or earlier, on one virtual AMD EPYC with 32 cores.

    branchyard up --allow-inline --workers 18 --shards 24 --stores 24
    branchyard bench tidewater --scale 0.1 --agents inline --duration 26s --drain 1s --seed 7   # and --scale 0.5

One machine, three runs each, over the second half. With more stores, a run's reads go to more of them, and at these rates each is a wake-up.

| runs a second | the stores' CPU for a commit, ms: with 3 | with 24 | ratio of medians |
| ---: | --- | --- | ---: |
| 400 | 0.9, 1.0, 1.1 | 2.6, 2.7, 2.8 | 2.7 |
| 2,000 | 0.6, 0.7, 0.8 | 1.7, 1.8, 1.8 | 2.6 |

**One slow store does not show.** On the default cluster at 400 runs a second, commit p99 was 5.0, 6.0 and 6.0 ms. With one store of the three stopped for 90 ms in every 100, for the last 11 s of 16, it was 4.6, 5.7 and 6.2.

**When all are slow,** more agents lose more attempts. This is `commit-path --scale 0.3 --duration 10s` on 16 cores of the slow machine, with all three stores pinned to one of them. No run was refused.

| `--concurrency` | commits/s, in three series | attempts a commit |
| ---: | --- | --- |
| 256 | 2,857, 3,445, 4,276 | 1.2 |
| 1,024 | 3,785, 2,990, 3,029 | 1.6 |
| 4,096 | 2,259, 4,375, 4,577 | 1.6 to 2.1 |
