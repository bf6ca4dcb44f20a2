# What else grew with the cluster

[The trials at scale 10](forty-thousand-a-second.md), and a reading of the code with their sizes in mind, found these costs in the sequencers and stores.
Each figure is of one change by itself, on three cores of a busy virtual AMD EPYC, in one run unless it says otherwise.

| what grew | before | after | how it was measured |
| --- | ---: | ---: | --- |
| publishing 40 imports of 20,000 files at once, for each file | 7.4 µs | 1.2 µs | `BenchmarkImportsTogether` |
| setting a key of a 10 MB lockfile, on a worker 1,000 edits behind | 14.5 ms | 5.2 ms | `BenchmarkCatchingUp` |
| a lookup's mean wait in a store whose sequencer pauses for 80 ms in every 300 | 13 ms | 0.4 ms | a local cluster at 200 runs a second |
| writing a snapshot of 16M keys and 1M directories | 6.2 s, 519 MB allocated | 0.9 s, 3 MB | `BenchmarkLargeSnapshot` |
| the log's worst sync while 300 MB are written beside it, three runs | 87 to 112 ms | 21 to 37 ms | a script that makes the same system calls |

## Imports

**At the leader,** publishing one import voids the steps of every other, so imports that took steps side by side cost the square of their number.
They now take turns, and one of under half the size may go first. Testing each published import against each watch would still have grown with their number.

**At the stores,** every import emptied every cache of names, and so every worker's. A shard now keeps a chunk's changes in memory, up to 64 MiB for a store,
and the commit writes them through the cache. A shard that has missed a chunk, or had no room, empties its cache as before. That was tested, and not timed.

## The lockfile

We had expected the splices to be the cost. Three quarters of it was proving the file sorted again, at every new node of the rope. A splice now checks the lines around it,
which it has just touched, and passes the old proof on. What is left is copying a leaf and its path for each edit, about 0.2 ms for each run of `tidewater`.
It still grows with workers times edits. Only searching the file at a store would end that.

## The log's way to the stores

In the first healthy trial, 9% of lookups waited over 25 ms in a store. A commit needs only a majority, so the follower that feeds a store can lag while reads already want the version.
A store left it only after 100 to 300 ms, and a run reads from about seven stores. A store now hedges its pull after three times the usual wait, or 4 ms, and stays with the quicker sequencer.
With no fault, under 1% of pulls were hedged. On three stores the added wait did not change, since workers there avoid a slow store by themselves.

Two limits suited only small clusters, and were changed without a measurement. A pull took 1 MiB of the whole log, which is 40 ms at that rate, and a store further behind held new runs back.
It now counts the store's own part. And a batch over 256 KiB was parsed again for each store, so a leader that fell behind made itself more work.

## Snapshots and the index

A snapshot was sorted only so that tests could compare bytes. Long lists are now streamed, a bucket at a time, and every release reads them in any order.
Each bucket is shuffled, since keys in the order of their slots would crowd one end of a growing table. All voters write their snapshots at the same point of the log, so the file is synced every 4 MiB.

The index's 1,024 buckets were meant to keep each rebuild short. But they gain keys at the same rate, so all doubled together, and batches slowed for 5 s. Each now doubles from a size of its own.

## The configuration

Each lost worker and each step of a shard's move makes an epoch, which every worker needs before its next run. By our count that is 15 KB for each of 1,000 workers, hundreds of times
after a zone is lost. The leader now leaves out the nodes, shards and tenants that have not changed, at two bytes each. Having gateways serve it would have saved only four fifths.
The base is named by a tag, since a cluster whose log went back uses some epochs twice.

## A lost zone

With 550,000 live runs, the new leader's thread stayed full for the 45 s that we watched. None of these changes had been tried on separate machines when this was written.

| cause | share of the thread | now |
| --- | --- | --- |
| Each lost worker's runs were found by a pass over all runs | 44%, at first | One pass indexes every silent node. `BenchmarkFindingAZonesRuns` takes 85 ms, against 4.3 s |
| Each attempt that lacked a sandbox looked at every waiting run | 51%, later | It looks only at those that wait for it |
| Gateways asked about each run of a silent worker twice in 2 s, and offered a refused restart four times a second | 10% | A gateway's polls are 4 ms apart, for a wait of 10 s at most. Offers back off to 4 s. The leader loads these calls ahead |

A list of runs for every node would have been simpler, but would cost each run some misses of the cache.

In the same trial two stores fell a few seconds behind, and copied all their shards. "Far behind" counts entries, and a log that has had only imports has few.
A shard that has been serving must now stay that far behind for a minute.

## The deciding thread, on cores of its own

| release 0.3 and d7a91361, µs for a commit | deciding | ratio | a follower |
| --- | --- | ---: | --- |
| at the same time, on four cores each, twice | 15.4, 7.7; 13.3, 7.3 | 0.50; 0.55 | 6.4, 1.9; 6.9, 2.2 |
| one after the other on eight, before that commit | 15.8, 7.0 | 0.44 | 7.0, 2.2 |

**The goal of 0.4 is still missed.** Of [the second try](leader-pipeline.md#a-second-try-which-gained-nothing) only the table of leases came back. It was 2.4% of the profile, which is less than a pair can show.
Loading ahead is 22%, timers 9%, and nothing else over 7%. From 80 s on, when long runs hold their reads, timers are 19%. On separate machines the thread was about half busy at 40,000 runs a second.

## The commit path

These ran in turn on eight cores that nothing else used, of a machine whose other cores were full. Our two builds had no profile guidance.

| | commits/s | µs for a commit: `bench`, gateways, sequencers, stores, workers |
| --- | --- | --- |
| PostgreSQL 18.6, 64 agents | 3,295, 3,846; an hour before, 4,296, 4,464 | 1,440 to 1,710 in all |
| release 0.3 | 7,804, 7,271 | 69, 80, 143, 242, 312 |
| e4542279 | 7,012, 8,195 | 66, 73, 143, 256, 352 |
| *lost:* the same with gaps of 2 and 5 ms between batches, not 1 and 2 | 7,673, 7,810 | 66, 74, 120, 239, 339 |

**That is still 1.9 times PostgreSQL.** Three times would leave a commit about 600 µs of these cores, where it takes 890. We estimate the floor at 100 µs: encrypting and copying 43 KB,
hashing 31 KB, and a share of the syncs. The rest has no one cause. These are shares of the eight cores, 11% of which were idle:

| work | share |
| --- | ---: |
| fetching the files that a worker lacks, at both ends | 12% |
| staging three copies | 11% |
| attempts that lose, counted again | 7% |
| zeroing fresh pages, as heaps grow in a short trial | 5% |
| all syncs | 4.5% |
| putting rows in Pebble and flushing them | 4% |
| followers' decoding; checking hashes of reads; requests' digests | 1.3%; 1%; 0.7% |

Removing the last three rows altogether would give about 2.2. Overwriting a log that was zeroed beforehand made a sync 28% cheaper in a script, for twice the bytes, and was not built.
Nor were rarer flushes, which take 2% of a store's time on `tidewater` apart from compaction.
