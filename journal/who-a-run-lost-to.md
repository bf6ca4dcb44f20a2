# Who a run lost to

This amends [holding-by-age](holding-by-age.md). Figures are from the load model unless a row says otherwise.

## The problem

A run that read much joined a batch if it had read eight times as much as the cluster's mean commit. Otherwise it held by age. We modelled [the jam with idle workers](bugs/jam-with-idle-workers.md), and found that mean wrong in both directions.

- **Many readers raise it.** With one reader of 150 files for four small writers, no reader was broad. Each needed 4.7 attempts.
- **Unrelated runs lower it.** We put coding agents that rerun beside 83 short runs a second, on other files. The agents then joined batches, and their backlog grew as it had in 0.3. No benchmark mixes the two.

## The choice

A batch suits a run that loses to small commits, which come in a stream. Age suits one that loses to its like. So a run is broad if it read all at once, and eight times as much as **the commit that it lost to**. The leader already remembered who made recent versions.

Cells are the p99 of coding agents' added wait, in seconds, at scale 0.02 and pace 0.25, on one seed.

| a run that read much is broad if | alone | `first-test` | beside short runs | 1% of those write its files | 10% do |
| --- | ---: | ---: | ---: | ---: | ---: |
| it read eight times the mean | 1,354 | 3,188 | 7,156, growing | 7,481, growing | 4,874 |
| it read eight times what its rival did | | | 1,389 | 1,499 | 4,842 |
| it read all at once | 1,354 | 5,658 | | | |
| **both** | 1,354 | 3,188 | 1,389 | 1,468 | 2,458 |

## The jam

Readers of 150 files come among writers of one. Cells are short windows of 1,101, and the readers' p99 of added wait. Each row adds to the one above.

| readers and writers a second; a reader thinks for | 3, 12; 2 s | 10, 50; 2 s | 3, 12; 4 s | 3, 12; 12 s |
| --- | ---: | ---: | ---: | ---: |
| before | 161, 6.2 s | 377, 18 killed | 450, 6 killed | 947, 1,812 s |
| broad by its rival | 0, 2.9 s | 6, 4.2 s | 7, 6.9 s | 947, 1,812 s |
| no abort for stopping a tenant for 10 s | 0, 2.9 s | 6, 4.2 s | 7, 6.9 s | 390, 23 s |
| no abort for a pile of parked commits | 0, 2.1 s | 6, 4.2 s | 1, 4.1 s | 390, 12 s |
| **a batch waits an eighth of a turn for losers** | 0, 2.1 s | 0, 4.5 s | 1, 4.1 s | 390, 12 s |

**Two rules for yielding did harm, and are gone.** Each aborted a holder because commits waited for it, though no other tenant was getting ahead. The holder came back for the same keys, and at last for the token, where it ran alone.
That made a line of half an hour. Over 80 random mixes, sixth attempts fell from 22 to 7 and the time to drain by a tenth, and 23 had a short share where 22 had.
The price is beside a flood that reserves: 10 of 15 mixes of the model of shares were short where 9 had been, and the p99 of held commits rose from 1.3 s to 2.0. A holder that used `--reserve` is treated as before.

**Removing them left a hole.** A hung holder whose tenant landed 5 commits a second still had all of another's parked after a minute, where it had yielded in 1.8 s. Lag grew so slowly that the parked runs became too old to count.
Their age is now ignored if their tenant has stopped landing and the holder's is ahead, and it yields in 7.8 s. Applying that to sixth attempts killed three runs of `TestNoLastAttemptIsKilledWhenAllTenantsWaitAlike`, so it only aborts.
A hung sixth attempt is a known issue, as is a hung holder beside which nothing lands. That one used to yield in 10 s. [overdue-holders](overdue-holders.md) narrows both.

With readers that think for longer than a window, nothing lands in some windows whatever the order.

**Losers missed the next batch.** They are aborted by the writers' first commits, and the batch started as soon as those had landed. On a real cluster they also heard of it late, since a large attempt was stopped only at its second look.
It is now stopped at once if it has been without a new key for most of its life. A batch waits for 0.3 s at most: without that bound, one random mix went from 12 s to 34.

The real script gave 62% before, and 89 to 97% in eight trials after, five of them on an overloaded machine. We also corrected it: it counted a run as still to fall due after it had landed, where the promise says "or landing if sooner". Both figures are with that correction.

## Rules that we tried to do without

We left out one rule at a time. On 80 random mixes of three minutes (`-seed 81000 -scale 0.03`), the geometric mean of p99 was 10.01 s.

| left out | p99 | verdict |
| --- | ---: | --- |
| the writers' turn between batches | 10.30 | kept |
| running ahead; who goes first in a batch; waiting for finished writers; the grace after a failover | 9.93 to 10.06 | kept. Those mixes are too small to show what [they gain at scale](hung-runs-and-floods.md) |
| outranking by lag; tenants that wait alike; a flood's tolerance | no change, or one more of 15 floods left a quiet tenant short | kept. The trial is too small to remove a guard of the promise |

## The budget for parked commits

Slow attempts could hold their reads until 0.9% of commits were parked. That leaves a tenth of the percentile for commits that are slow for any other reason, which no large cluster has met. They may now use 0.6%.
This is `tidewater` at scale 0.5 for six minutes, seed 3301:

| | parked | added wait, p99 | long runs' p99 | sixth attempts |
| --- | ---: | ---: | ---: | ---: |
| plain retry | 0 | 37.2 | never | |
| 0.3 | 0.77% | 18.4 | 381 | 6 |
| 0.9% | 0.76% | 19.0 | 108 | 0 |
| **0.6%** | 0.57% | 20.6 | 97 | 0 |
| 0.6%, and no reserving for a tenant's share | 0.57% | 19.9 | 97 | 0 |

## Releasing a pile

Every parked commit declares that it will change the root, and each was deleted from the front of that one list. A leader with 14,000 parked spent 6% of its deciding on that.
With 100,000 in `BenchmarkRelease`, moving the list's shorter side took the CPU for releasing them from 1.5 s to 0.75.

## Results on fresh seeds

[Holding by age](holding-by-age.md#results-on-fresh-seeds) has those of coding agents. At scale 1, one run of 3.1 million needed the token in 16 hours.
With `drift`, the backlog by quarter was 334, 384, 385, 386 on one seed and 328, 397, 404, 396 on another. That of the busiest projects still rose on the second: 49, 59, 74, 77.

| p99 of added wait, s | 0.3 | now |
| --- | ---: | ---: |
| `tidewater` at 0.2 for eight minutes, seeds 3302 to 3304 | 19.8, 22.0, 21.0 | 19.6, 22.3, 21.6 |
| its long runs | 326, 482, 268 | 86, 95, 88 |
| `long-branches` at 0.1 for 20 minutes | 34.0 | 40.5 |
| its long runs | 1,569, growing | 67 |
| `hot-files`, `both` and `none` | 0.6, 49.8 | the same |

**Random mixes are 4% worse than 0.3,** by the geometric mean of p99 over `-mixes 200 -seed 83000 -scale 0.03 -duration 3m -drain 20m`. Forty are over a tenth worse and nine better, and every run lands in both.
A budget of 0.9% gains only one of the four points. We played the twelve worst again without this entry's changes, and all were already over a fifth worse than 0.3. We have not found which earlier change costs them that.
