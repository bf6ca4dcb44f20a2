# What is left of shares

**Problem.** With [one account](one-account.md), a crowd of 40 over their shares still had 73 short windows of 301 on eight cores. Each kind of short window was traced to its runs,
first in `sharemodel` and then in real histories. The model gained the durable queue, CPU before a sleep, and the families `over-full`, `struck`, `overload` and `unlike`.

## A crowd: scatter

Runs that start evenly end in clumps. The variance of a tenant's commits in a window is about its live runs, which the leader knows exactly. It had used the product of two slow means,
so the first 15 s of a load had almost no buffer, and that is where most short windows were.

These are 16 to 32 seeds of `-mix over-full` from 8001, which were used for tuning. The smallest share is about 50 commits. A figure is the mean short windows of 501, and is noisy by a factor of two.

| | short | goodput |
| --- | ---: | ---: |
| before | 5.7 | 95.2% |
| a buffer of 4.5 roots of the live runs, less a fifth of the share | 0.4 | 93.8% |
| the same with 4 roots | 1.5 | 94.5% |
| 4.5, and no commit of a prompt run held, which [overload](overload.md) needs | 0.8 | 94.2% |
| that, with a deficit that grows by 95% or 100% of the share, not 90% | 4.8; 11.8 | 94.9%; 95.3% |
| every commit held, with a deficit of 85%; twice the margin for small shares; twice the credit | 4.2; 3.3; 2.8 | 94% |
| with a backlog that gives way to new runs; and then twice the debt | 3.0; 1.5 | 94.3% |
| and a deficit that may fall 4% of a share below zero | 0.0 | 93.5% |

Kept: 4 roots and 5% below zero. A held commit goes stale a little more often, which is the goodput that is lost. A lone tenant's commits are no longer held at all.
With 6 ticks of credit and debt where there were 10, 148 windows were short. So the old bound on debt was close to a cliff.

## The brief's case: wide commits

Nearly all that is left there comes from the one run in 10,000 that writes 800 files. It costs 122 units, which is more than a small tenant lands in a window.
It is due when its second attempt ends, and it took up to five, with 22 s of waiting for holders. One trial had 287 short windows from two such runs.

Such a run now holds everything after its first loss, if the cluster is saturated and its tenant has no backlog. In a trace with 14 of them, the latest was 2.8 s late where it had been 12.7,
and 75 windows were short where 133 had been. **The rest cannot be scheduled away.** Each attempt takes a second over its 800 files, and the judge allows 0.6 s for both, since only think and burn time are a run's own.

Seed 19 of the model is the same case with no conflict. Its commit of 49 units lands at 16.13 s, a second before the ideal server would have finished it. But that server delivers part of a commit,
so the window that ends at 16.1 s is short. To avoid that, a tenant of weight 1 needs a whole core and most of the stores for 0.6 s. That was not built, and the seed remains an expected failure.

## A lost worker or zone: sandboxes

The bound is `--slots`, which follows memory. Tenants within their parts refill the remaining workers, and the flood gets only the spare sandboxes of `level.go`.
It got those once its *landings* were below another tenant's, which is seconds too late: it started nothing for 14 s. It now goes by its starts, and by the others' level and not its own.

That keeps the flood level with the others, which is not always enough. While the lost runs start again, the others are at their shares and still never wait, so the ideal server would have given the flood more.

## Unlike backlogs: not cured

| cause | tried | result |
| --- | --- | --- |
| Runs that compute after a sleep cannot be told from runs that never will, until the first wake. Seconds of their share start meanwhile. The judge dates that CPU from their starts, so it sees a gap while they pay for it | a guess of the tenant's usual run; no forgiveness of guesses; no start for a sleeper that is ahead; and these together | 78 to 90 short windows of 401 in the model, against 74 |
| Long computing runs get 130 to 240% of their share at an eighth of their weight. Weights hold only among one worker's tenants on one core, and these workers shared cores. The others then get 92% of their CPU, and so are owed commits too | a tenant's threads bounded by its part of the cores | 74 in the model. On real processes the builds still had twice their share, and fewer runs landed |
| Making a sandbox is in a tenant's account, and not in its receipts. A backlog of sleepers makes one for every run | nothing. It is work on the tenant's behalf | |

Without given capacities, a window whose CPU is under 90% of the trial's best has no full resource. A tenant of two-second runs is then owed as many commits as any other, which no scheduler could give it.

## On real processes

Eight cores of a busy machine, with process agents unless it says otherwise. Each cell is one trial on a fresh seed, and gives the short windows of those saturated, the worst share, and the commits a second.
The loads of 40 tenants are `tidewater` with a tenfold flood from one of them.

| load | 0.5 | now |
| --- | --- | --- |
| the others within their shares, on three workers | not run | 13 of 416, 51%, 405: one wide commit |
| that, on two workers, whose sandboxes ran out | not run | 70 of 431, 64%, 320: the flood, beside three wide commits |
| the leader is killed | not run | 0 of 395, 86%, 412 |
| one of three workers is killed | not run | 0 of 404, 91%, 353 |
| the leader's zone is killed | 55 of 402, 69%, 344 | 86 of 405, 69%, 344: the flood, for want of sandboxes |
| all 40 over their shares | 148 of 501, 74%, 473 | 0 of 501, 80%, 473; on another seed 4, 77%, 506 |
| `--agents mount` at about twice the capacity, with no flood, where the smallest share is under 50 commits | 351 and 235 of 351, 62% | 49, 38 and 50 of 351, 74% |
| `bench overload` at twice and five times the capacity | not run | 35 and 24 of about 1,190, 76% |
| five unlike backlogs at once, with capacities | 346 of 401, 29%, 124 | 395 of 401, 9%, 186 |
| one backlog, and then the other four | 218 of 401, 28%, 127 | 212 of 401, 19%, 148 |
| `noisy-tenant`: `sandboxes`, `conflicts` | not run | 0 of 201 and 193, 84% |
| the same on four cores, where making sandboxes was the limit | 18 and 32 of 61 | 135 and 93 of 141; `conflicts` again, 25 of 61 |
| `commits`, `cpu`, `reads`, `bytes`, `paths`, `messages`, `failures`, on four cores | not run | 0 of 141 each, 90% |
| `reservations` | not run | 193 of 201, 11% |
| `chaos` with the faults of its test, four seeds | not run | no window was saturated |
| `chaos` with seven kills, pauses and partitions, three seeds | not run | 0 of 7; 3 of 20 and 4 of 4, 74%, of under 0.3 s of CPU |

Those of `chaos` were not traced.

## Rules and constants

The gate for starts lost its own tags, since the account says who is behind. The leader lost two means. One constant and two rules came: a prompt run's commit is not held, and a wide commit reserves.
Package `admission` has 54 named constants, where 0.5 had 50 by the same count. **So the aim of fewer is missed.**
