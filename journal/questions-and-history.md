# Questions that cost no more as history grows

## The problem

A stress test of 0.5 found three costs that followed the length of history. `log --tenant` of a quiet tenant took 1.6 s at 135,000 commits and 18 s at 1.2 million.
`verify` took 14 s and over 150 s, and under `retain` and load it gave up, since it pinned only the head. A store's rebuild took 6 s and 18 s, and protected nothing until its end.
At 4,000 commits a second a cluster makes 345 million a day.

## The index

| option | verdict |
| --- | --- |
| A row for each run, written as the log is applied | Not built. It adds to the one goroutine that applies the log, and older data, a copy from 0.5 and a restore would each need a second way to make it |
| A row for each tenant and block that says only that it has runs there | Not built. A page of a sparse tenant would decode 100 whole blocks |
| **A row for each tenant, outcome and block with the versions, made in the background from the history** | Chosen |

Each replica indexes a block of 1,024 versions once it has left it. One row says how far that has got, and readers scan the rest. So the index is only ever a reason to skip, and a replica that
lags, has crashed or is half way through older data answers right. That made the migration nothing: the loop that keeps up with commits starts at block 0. The rows are never copied, and 0.5 passes over them.

A gateway reads the newest block first, which fills a busy tenant's page, and then asks every shard for the blocks that may have more.

`revert --since 2d` asks for the newest commit stamped before a time, and clocks may jump back, so a binary search would be wrong. The index keeps each block's earliest stamp unless a later block has one as early.
My first version ended `log --tenant --since` at the tenant's own first earlier stamp. After a jump that lists too much, so a selection now also has everyone's earlier ends.

| cost on one replica | CPU for a commit | bytes for a commit, until the horizon |
| --- | --- | --- |
| indexing, 40 tenants in turn (`BenchmarkIndex`) | 1.3 µs | 1.9 |
| indexing, 1,000 tenants in turn | 5.8 µs | 9.4 |

`BenchmarkStageAndApply`, with one tenant, took 53.8, 45.9, 47.2 and 54.1 µs of CPU a commit before, and 53.4, 45.3, 52.8 and 53.5 with the index and all that `verify --since` needs.
They ran alternately on three busy cores, whose noise hides the difference.

## `verify --since`

A full `verify` with a later base would still have had each replica hash every body of the workspace, and walk every receipt. Four things had to go for the cost to follow only what is new.

- **The state at the base.** It was proved, so the model looks a name up when a commit first touches it. It counts a directory's old names only when removals could have emptied it.
- **Reads from before the base.** A commit after the base may have forked before it. The model reads history back as far as that fork. Without this, a stale read across the base passed.
- **Finding recent rows.** Asking replicas for the names that the history touches would miss a row that no commit accounts for, and walking all names costs the workspace's size. Pebble can note a range for
  each block of a file, and skip by it. The version is in a name's key, so that needs no row.
- **Receipts.** Their keys have no version, and Pebble gives a collector no values. So they are fetched by id, and a receipt that no record names is seen only by a full `verify`.
  A second receipt would hide the first for good, so a store marks one that takes another's place. The filter of run ids spares it nearly every lookup.
  My first version missed two receipts within one stretch of the log. Running each planted difference from every earlier base found that.

Runs that end without a commit at the proved version belong to neither side of it in a full `verify`. They now belong to what follows.

## The current state first

Copying the newest rows first gains nothing by itself, since a shard without a position serves nothing. So the first pass ends with a position, and the shard follows the log while a second pass brings its history.
The danger is that somebody counts it as whole. It therefore reports no durable index, and its store is not `up`: the leader treats it as it did a copy under way.

The first pass still takes every receipt and every run's output, because ids must not run twice and images are kept there. So it grows with the number of runs, but not with their old bodies.
A history of up to 65,536 versions is copied in one pass, and so is a shard that has rows already, even from an abandoned copy: only whole pages show which of those a peer has forgotten.
With both peers killed between the passes, `cat`, `ls` and `export` gave the head. `backup` and `runs` waited, and so would commits. When the peers came back the copy ended and `verify` passed.

A partial shard would mislead 0.5, as would what `retain` now leaves. So data takes format 3 once every node is upgraded, and keeps format 2 until then, when an operator may still go back.

## Measured

`internal/check/historyload` grew one cluster of one node of each role, on three cores, by inline commits that each rewrite one of 20,000 small files. It was built before the index had times.
The tenant "quiet" made the first 20 commits, and "sparse" one in 2,000. Each figure is the median of five, with the worst in brackets. The machine was shared, and its load average was over 100 during both trials at 10 million.
Tests also ran on the same cores during the first of them.

| | 1 million | 5 million | 10 million | 10 million again |
| --- | --- | --- | --- | --- |
| `runs --tenant quiet`, ms | 8.5 (13) | 9.0 (13) | 8.4 (13) | 3.6 (8.9) |
| `log --tenant quiet`, ms | 5.6 (7.2) | 6.9 (7.2) | 7.3 (11) | 2.8 (4.8) |
| `runs --tenant sparse`, ms | 33 (42) | 30 (50) | 40 (44) | 35 (52) |
| `log --tenant sparse`, ms | 27 (36) | 25 (27) | 23 (25) | 32 (47) |
| `verify --since`, 50,000 commits, s | 1.55 (1.71) | 1.66 (1.87) | 2.25 (3.32) | 2.62 (3.38) |
| `down` and `up`, s | 0.97 (1.21) | 1.14 (1.63) | 1.97 (4.47) | 1.58 (1.78) |

The lists stay within 1.5 times. `verify --since` took 1.45 and 1.7 times as long at 10 million, and a restart 2.0 and 1.6 times. How much of that is the machine's load is not known, since the sizes were not timed side by side.
At 10 million a store's `node start` took 0.05 s and the sequencer's 1.4 s. The sequencer's folder was 414 MiB at 1 million and 622 MiB at 10, near the 600 MiB at which its log has levelled off before, so that is my guess for the restart.
`verify --since` proved 19,000 to 32,000 commits a second, with one replica of each shard.

## What grows

A tester ran clusters of 1 and 5 million commits in turn, on three busy cores with 4 GB each. Ten million did not fit its disk.

| | 1 million | 5 million |
| --- | --- | --- |
| `verify --since`, 50,000 commits, s | 2.11, 1.90, 1.68 | 2.37, 2.34, 2.24 |
| its store's CPU, s | 1.65, 1.30, 1.21 | 2.03, 1.83, 1.91 |
| its store's reads, MiB | 83, 29, 29 | 202, 99, 86 |
| its gateway's CPU, s | 0.60, 0.65, 0.57 | 0.62, 0.63, 0.67 |
| `up`, s | 1.76, 1.80, 2.51, 3.92 | 1.58, 3.35, 3.03, 3.86 |
| its sequencer's CPU, s | 1.31, 0.96, 1.22, 1.53 | 1.19, 1.35, 1.42, 1.34 |
| its sequencer's reads, MiB | 414 | 560 |
| its store's CPU, s | 0.49, 0.59, 0.72, 0.79 | 0.41, 0.82, 0.67, 0.74 |

`verify --since` makes the same lookups at either size: one for each name touched, receipt and body. What grows is their cost, as fewer share a block or find it cached, and the tree gains levels.
In profiles, names at the base took 0.21 and 0.57 s, and receipts 0.34 and 0.49 s. The walk for recent rows did not grow, though it was the first suspect.
That is bounded by a block for each lookup and level, which does not show that 10 million stays within 1.5 times.

A sequencer checks every byte of its log, which is trimmed to 512 MiB before its snapshot, and then replays what followed that. At 1 million the log has yet to reach that size.
Reading all segments into one buffer cut the peak memory from 635 to 240 MiB, and not the CPU: 1.16 to 1.23 s against 0.99 to 1.26. It was not kept.

## What the tests missed

Of 16 planted bugs, the tests of the time let at least seven through. Six now fail a test: indexing a partial shard, a page of history from a peer that is behind, keeping a horizon that the peer had passed,
calling a store ready while partial, a stale row of the index of time, and a second receipt whose first was proved. The seventh still does not: letting the second pass overwrite a deletion's row.

The simulation now copies in two passes in every second round of stories, and found nothing. Reading found three bugs:
[outputs that stayed](bugs/history-pass-brings-freed-outputs.md), [a false stall](bugs/partial-shard-looks-stalled.md) and [a dropped last copy](bugs/last-copy-on-a-joiner-is-dropped.md).
