# Shares, beside 0.4

**No row of [the table of shortfalls](../docs/guarantees.md#4-fair-shares) is fixed, and as many windows are short as in 0.4** (fd003297).
"Now" was built just before the fix for [wide holders](bugs/wide-reserve-is-killed.md) and the last change to [tentative attempts](tentative-attempts.md).

## The model

`sharemodel -seeds 200 -from 914001`, on seeds that were used for nothing else:

| | 0.4 | now |
| --- | ---: | ---: |
| mixes with a short window | 104 | 105 |
| for a tenant that never floods | 28 | 29 |
| saturated windows that are short | 20.3% | 20.4% |
| the worst share | 0% | 0% |
| goodput | 56.2% | 56.5% |

In 0.4's three worst, a flood landed nothing in a window. Two had 94% of their CPU, and under 95% a tenant is owed commits too.

## Real processes

`bench noisy-tenant --variant V --rate 300 --duration 20s --drain 5s --seed 9141`, with two workers and one of each other node on three cores.
Each cell is one trial: the short windows of 101, and the worst share. In each trial with a short window, the worst was the flood's.

| variant | 0.4 | now |
| --- | --- | --- |
| `commits` | 0, 97% | 0, 98% |
| `cpu` | 21, 60% | 0, 98% |
| `reads` | 0, 98% | 0, 91% |
| `bytes` | 0, 97% | 0, 96% |
| `paths` | 0, 96% | 0, 86% |
| `messages` | 0, 97% | 0, 85% |
| `failures` | 9, 43% | 2, 52% |
| `sandboxes` | 30, 33% | 44, 16% |
| `conflicts` | 0, 92% | 73, 44% |
| `reservations` | 101, 13% | 101, 5% |

Other work shared those cores. The 32-core machine's load was 52 to 83 for 0.4, and 61 to 98 now. So the table shows no gain. A second pair of `conflicts` had 0 and 12 short windows.

That variant then ran three times on two cores of a quiet machine. 0.4 had 58, 81 and 61 short windows, and ebd2d5eb had 81, 65 and 47.
So both fall short once CPU runs out. The flood's worst share is lower now: 48%, 38% and 47%, against 63%, 47% and 67%. [Workers take more CPU](cost-of-the-fixes-since-0.4.md), which may be why.

## Tried, and not kept

The modelled trials are `sharemodel -seeds 50 -from 915001 -flood KIND`. They count the mixes in which a tenant that never floods was short.

| row | suspected cause | change | result |
| --- | --- | --- | --- |
| long runs whose files others change | a tenant loses six times before its runs reserve | reserve after the first loss to a flood | `hot-writer`: 12, then 13 |
| wide runs, and small tenants behind reservations | with room at the workers, under 20 parked runs put no share at stake | count their cost, however few they are | it aborts healthy holders: `TestAPileThatGrowsSlowlyAbortsNoHolder` and `TestAHolderThatStopsATenantYieldsOnceItIsOverdue` fail. Its gain was not measured |
| commits that wait for reservations | a flood that lags keeps its narrow holds | not against a tenant that lags too | `reservations`: 12, then 12 |
| runs that sleep in every sandbox | a tenant keeps its part of the sandboxes though it is ahead | it waits while another is behind | `sleepers`: 4, then 5. See below |

The last passes `sleeping-runs-short-share` on real processes, with 90% where it had 45%. But the slow tenant landed 121 runs instead of 119, and the quick one 168 instead of 368.
It mends the ratio only by holding back the other tenant.

`jam-with-idle-workers` passed its one trial, with 92%, so there was nothing to trace.
**Nothing was tried** for windows around a fault, or for a few runs that compute beside a flood.

## A flood's own share, traced

This is the table's first row, and it was traced only in the model. In `sharemodel -seeds 30 -from 914001 -faults=false`, 9 mixes were short: 4 while sandboxes were full, 4 while a flood reserved, and 1 beside a hot writer.
The worst was seed 914009. A tenant offers 586 runs a second that hang for 5 s and then fail, and later 688 ordinary ones. Another floods with wide commits.

| the same mix | short windows | the tenant's worst share of commits, and of CPU |
| --- | ---: | --- |
| as it is | 256 of 419 | 1%, 74% |
| without the runs that hang | 0 of 406 | 99%, 99% |
| without its second flood | 354 of 419 | 14%, 75% |
| without the other tenant's floods | 31 of 418 | 14%, 92% |
| with 1,024 sandboxes on each worker, not 64 | 0 of 419 | 100%, 97% |

So three things meet:

1. The runs that hang fill the sandboxes. The first worker stays at about 154 of its limit of 192, since the rest is reserved for tenants that are below their parts.
2. So the tenant starts about 140 runs a second, which is too few to use its share of CPU. Under 95% of that, it is owed commits too.
3. Its runs start in order, so those that would commit wait behind those that hang. It lands about 12 a second until that backlog has gone.

**Tried, and not kept:** letting a tenant that is behind take the reserved places too. Its CPU rose to 93% in the worst window, and its commits only to 3%. The quiet tenants' p99 of waiting to start rose from 2 ms to 60,
and `TestATenantThatFallsShortLeavesAnIdleTenantItsPart` failed. On `-seeds 20 -from 916001 -flood sandboxes -faults=false`, 4 mixes were short either way.

A worker cannot tell which waiting run will hang. What is left to try is to start runs with different commands in turn, which the model would have to learn first. The floods that reserve were not traced.
