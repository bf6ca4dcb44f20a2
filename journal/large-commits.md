# A large commit and its tenant's share

*Mostly superseded by [one-measure-of-lag](one-measure-of-lag.md).*

**Problem.** Beside a flood, the checker reported tenants of weight 1 at 55% of their share, each short by about one 800-file commit
(cost 122). The model confirmed the cause: `-scale 0.3 -capacity 1.6 -flood 1 -duration 100s -shares` gave 59% and 43% on seeds 1 and 2,
short by one and by two wide runs that waited for long ones.

**A real fault.** Promise 4 outranks a reservation, but the guard counted commits and not their cost, and saw only those that were
parked, not runs that waited to reserve. Now, in a saturated cluster, a large commit of a tenant within its share goes past holders.

We abort those holders instead of killing them, so most still land. Another tenant's holder that has lost four times is killed: its next attempt would need
the token, and by our estimate wide runs at scale 1 would send it several times what it can serve.

| model, seeds 1 and 2 | wide runs' added wait, p90 | holders aborted | killed | worst window |
| --- | ---: | ---: | ---: | ---: |
| before | 87 s, 55 s | 0, 0 | 0, 0 | 59%, 43% |
| after | 8 s, 14 s | 15, 10 | 1, 1 | 59%, 58% |

On a real cluster (inline agents, 4 cores, one run each), a tenant that lands 18 commits a second beside a flood made one 800-file commit:

| | its added wait | the tenant's worst window |
| --- | ---: | ---: |
| behind a long run, before | 22.1 s | 57% |
| behind a long run, after | 1.4 s | 66% |
| no holder and no conflict: it landed at its first attempt | 0.16 s | 69% |

## Why the worst window still fails

The checker takes a commit as due when its script's think time is over, and from then credits the tenant with its max-min share of each
100 ms. Beside a flood, a tenant with anything outstanding is entitled to its weight's part of *all that the flood gets*, many times its usual rate.
A commit is delivered whole, when it is acknowledged. So take a tenant that lands `n` in a window, is entitled to `r` a second, and has one commit of cost `c`
that is `d` late. The window that ends just before the acknowledgement has `n` of `n + min(c, r·d)`. That is under 80% whenever `c > n/4` and `d > n/4r`.

We fed the checker a perfect record of the `tidewater` tenants, with every run on time but one commit of cost 122, and searched for the `d` that fails:

| scale | the flood lands, as a part of the mix's rate | fails when the commit is this late |
| --- | ---: | ---: |
| 0.3 | 0.25 | 1.1 s |
| 0.3 | 0.6 | 0.45 s |
| 0.3 | 1.5 | 0.23 s |
| 1 | any of those | never, with one such commit and evenly spaced arrivals |

`d` includes the time to read and rewrite 800 files, in every attempt, which no order of service removes. And `n/4r` shrinks without limit as a tenant
is quieter or the cluster has more to give the flood. So for any system in which a commit takes time, some trace within the promise's terms fails
this check with no reservation, conflict or queue involved. Fair queuing has the same bound: it lags a fluid share by one largest packet.
The checker allows for that with small commits, by not judging a share under 20 of the tenant's *mean* runs, and makes no such allowance for its largest.

We left the checker as it is, so `tidewater` beside a flood can still be reported short below scale 0.8, and at scale 1 when a tenant has two wide runs
outstanding or an unusually quiet window.

## After a stall, nobody looked modest

**Problem.** On 250 workers, with a flood and the loss of the leader, a store and ten workers, six tenants of weight 1 got 77 to 80%. Each had a wide run that took 6 to 21 s to land,
and 33 holders were killed.

**A wrong guess** was that a second attempt reads its 800 files again one by one, and needs read-ahead. The script fetches 256 at a time, and on an idle machine a whole pass takes 80 ms.
Lost attempts are not the cause either, since the checker allows each its think time.

**The causes** showed in the model once it had a flood of ordinary runs, a slow spell before a failover, and a worker's 20 s memory of a backlog. We have no trace of the 250 workers to confirm them.
In seeds 1 and 2 of 150 s, the lightest tenants' wide runs waited 575 s in all:

| why | seconds |
| --- | ---: |
| workers said that the tenant was over its share, so its reserving attempts were paced like a flood's | 523 |
| the leader saw no saturation, because its mean wait included every tenant that had lately had a backlog | 44 |
| the tenant still counted as backlogged, or waited for the next look at the queue | 8 |

The leader now keeps each tenant's mean wait by itself, and overrules the workers for a tenant whose runs start promptly beside another's flood.
The command in [the manual](reservation-policy.md), seeds 1 to 10:

| | wide runs' lateness, p90 by seed | worst | tenants short, of 400 | worst window | killed |
| --- | ---: | ---: | ---: | ---: | ---: |
| before | 12 to 34 s | 43 s | 13 | 68% | 28 |
| after | 1.8 to 4.0 s | 6.4 s | 6 | 77% | 0 |

Each of the six is short by a wide run or two, and by what the slow spell held up. The model takes 0.8 s for each of its two passes, and beside a flood 0.3 s earns the tenant the whole commit.
Without the spell, three of those seeds give 83%. Letting the tenant's small commits past holders too would abort long runs for a few commits each, so we did not build it.

**Who is modest.** A stall with no flood should abort nobody. With `-spell 2s -capacity 1.3 -duration 6m -seed 5`, which has six:

| a tenant's wait, against the longest | holders aborted |
| --- | ---: |
| no backlog for 10 s, as before | 0 |
| under half | 54 |
| under a quarter | 20 |
| **under a quarter, for a second** | 12 |

## Killing only for a share

Promise 5 allows a kill only for another tenant's share, and a holder with four aborts can be aborted instead. That sends it to the token, so while the cluster is saturated
runs reserve after three aborts and keep one to spare. In seeds 2 and 6 above, one run each needed the token, against 10 and 7 with `-spare=false`.
Only a sixth attempt is still killed, once the tenant's waiting commits are measured at a fifth of its demand. With the flood for 8 minutes and no faults:

| | killed | needed the token | long runs' added wait, p50 | long and wide runs live, by quarter |
| --- | ---: | ---: | ---: | --- |
| before | 113 | 3 | 301 s | 28, 80, 124, 174 |
| after | 0 | 16 | 344 s | 28, 78, 124, 168 |

Either way the backlog of long runs grows while such a flood lasts.
