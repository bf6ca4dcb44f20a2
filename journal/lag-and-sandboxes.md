# Lag and sandboxes

**Problem.** With `up --slots 18 --no-cgroups` and the audit's `clauses` load, a flood of 1 s sleepers got 45% of its commits and 15% of its CPU, with no fault.
A sleeper uses 6 ms of CPU for each second in a slot, and other tenants use over half a core. The flood's share is 0.2 to 0.5 cores, which takes 40 to 90 slots, and there are 36.

**A wrong guess** was that slots went by weight. Free ones already went by lag. But a lagging tenant's overdraft was four times its part of *all* weights, with those of
tenants that use no sandbox. That came to under three slots on a worker, and it held more than that anyway.

## What was tried

One run of 25 s each, on a busy machine. *Steady* is a tenant of sleepers with twice the flood's weight, and *main* has short, costly runs. Only the kept option was committed.

| who may overdraw | flood's worst commits | its worst CPU | its runs | steady's median wait | main's runs |
| --- | ---: | ---: | ---: | ---: | ---: |
| before | 45% | 15% | 376 | 1.0 s | 2,091 |
| **a lagging tenant, by its part of what others leave: kept** (two runs) | 72%, 60% | 21%, 21% | 548, 522 | 0.5 s | 2,170, 2,268 |
| that, and a tenant that is ahead has less, as a mean over a second | 63% | 22% | 530 | 0.5 s | 2,061 |
| that, and a tenant that is 5% ahead has none | 74% | 26% | 531 | 0.5 s | 2,110 |
| everyone, up to twice the slots, while anyone who waits lags | 71% | 25% | 674 | 0.4 s | 2,271 |
| nobody who has had more work than one who waits | 63% | 50% | 257 | 2.0 s | 803 |

**None keeps the promise.** Holding back those who are ahead does little, since main is not ahead: it has its weight's part of what is delivered. Only the last option
idles it. That costs main 62% of its runs and leaves steady short too (74%), and a flood that hangs would set everyone's pace. Its worst windows for the flood are those in which the flood begins,
where the ideal server runs at the window's mean pace, which was set before there was anything to yield to. Stretching the pool for everyone is no fairer than the kept option, and amounts to doubling `--slots`.

With the kept option, `neighbours` went from 57% of commits and 13% of CPU to no short window of commits, and 29% of CPU.

**Its cost.** A flood that hangs always lags, so it holds more sandboxes. In `noisy-tenant --variant sandboxes` with 64 slots, once each, no window was short and no quiet tenant refused, before or after.
Their median added wait stayed at 21 ms. Its p99 went from between 80 and 326 ms to between 76 and 389 ms.

## The limit on open files

Overdrafts reached three times the slots, and only the slots were fitted to the limit on open files, so a flood could make bystanders' sandboxes fail. Admission now has that limit itself.
Lowering the slots to a third would have cost a lone tenant two thirds of them. Instead the last tenth is kept for tenants that hold less than their parts.

## Slow starts after an outage

In the model, a bystander got 77 to 79% just after a 4 s outage, and for 8 s the cluster used about half of its cores. The window ignores a stall when it estimates the usual rate, but knew one by full seats,
and runs leave their seats after half a second. So the rate decayed, and starts were paced by it. A stall is now known by busy runs, and that mix passes at the promised 80%.

| `-seeds 60` | short | for a tenant that never floods | median | goodput |
| --- | ---: | ---: | ---: | ---: |
| before | 35 | 12 | 68% | 56.8% |
| with the limit and the overdraft | 35 | 12 | 69% | 56.8% |
| and with stalls | 35 | 11 | 69% | 56.9% |

On 40 fresh seeds (`-from 3001`), 22 and 12 were short both before and after, and the median went from 77% to 73%. The model cannot tell these versions apart.

## Throughput beside eb55a06

`commit-path --scale 0.3`, with both versions at once on six cores each of a busy machine, swapping cores between runs. Slow stores share 0.6 cores.

| commits a second | eb55a06 | now |
| --- | --- | --- |
| a lone tenant | 4,800, 7,390, 3,065 | 4,277, 7,468, 2,992 |
| slow stores, 256 agents | 1,780, 1,326 | 1,702, 1,401 |
| 1,024 | 1,369 | 1,898 |
| 4,096 | 1,996, 1,750 | 1,929, 1,605 |

The gap of a third that [separate runs](one-measure-of-lag.md#on-real-processes) showed is 3 to 8% side by side, so nothing was changed for it. With 4,096 agents, goodput was 100% and 85% of each series' peak,
which does not show the goal of 90%. In the first of those runs 256 of 30,942 were refused, and none in the second. The cause was not found.
