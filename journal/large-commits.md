# A large commit and its tenant's share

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
