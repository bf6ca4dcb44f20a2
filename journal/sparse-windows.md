# Sparse windows

This follows [short-shares-on-idle-cores](short-shares-on-idle-cores.md#agents-that-refresh), and amends [refresh](refresh.md) and [holding-by-age](holding-by-age.md).

## The problem

An hour of `coding-agents --refresh` with 2,200 sandboxes had 977 short windows on an idle cluster. About 67 commits land in a window there.
Four that are due and have not landed make it saturated, and a tenant that lacks one of its two is then short.

We compared the judge with the promise clause by clause, and found nothing that it counts wrongly here. **The judge is unchanged.** Two other readings would help, and we took neither:

- Counting a receipt's CPU as the run's compute time, where the judge counts only the script's `burn`. That is 21 ms more, but it would excuse a slow sandbox.
- Doubling all that a first attempt thought, where the judge doubles one pass.

## How little a run may be delayed

We gave the judge an hour of such arrivals with no conflict and no queue. Each run landed a fixed time after its own, give or take a fifth. That is the best that any scheduler can do with that overhead.

| overhead of a run, ms | 20 | 35 | 50 | 65 | 80 | 120 | 240 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 2,200 agents for an hour: seeds that pass, of 30 | 29 | 26 | 24 | 19 | 14 | 0 | 0 |
| their short windows, summed | 1 | 4 | 7 | 12 | 24 | 100 | 1,661 |
| 18,000 agents for ten minutes: seeds that pass | 30 | 29 | 29 | 28 | 26 | 24 | 5 |

Below 80 ms most short windows are in the first ten minutes, while few runs have ended. One commit falls due in a tick of 0.1 s and lands in the next, and the ideal server gives it what a lighter tenant received in that tick.

## The overhead

A gateway fetched changes at most every 10 ms, and a refresh waited for the next fetch. That looked like nothing beside a turn of 10 s, but a run adds it up over 28 turns.
Fetches may now come in bursts of 25, and are 4 ms apart on average. The leader's load is still bounded, at 250 calls a second for each gateway where it was 100.

The median run's overhead fell from 239 ms to 82. Those are sandboxed agents at scale 0.0125 and pace 0.1, which has the same rate of commits and refreshes.
The first figure is from three busy cores and the second from eight quiet ones, so the fetches are not all of the difference. What is left, in ms:

| 28 refreshes | start | 22 reads | waking from 28 sleeps | scans, lists, edits | commit and receipt |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 27 | 18 | 12 | 10 | 7 | 5 |

On that virtual machine it takes about 0.15 ms to wake an idle process, and a refresh wakes six. Only an answer from the worker's own subscription would be quicker, and that could miss a commit that has been acknowledged.

## Commits parked behind a fifth attempt

A commit that is overdue for a minute makes some window short almost for certain. In the model, most such commits were parked at a file that a fifth attempt had only read.

- **A fifth attempt holds only its writes, if the abort before it was a refresh.** Such an agent follows changes to its reads without an abort, so holding them spared it no abort.
  Alone, this removed the parks from one of three traces that had them.
- **The scripted agent refreshes in its later attempts.** It stops refreshing when repeating every turn might pass its time limit, and it had counted the turns of earlier attempts against that limit.
  So an agent of 30 minutes never refreshed after its first abort, was turned back four times, and held its reads. This removed the parks from the other two.

Over twelve seeds of the modelled hour, no commit was then overdue because it waited. In one, a run was overdue for 76 s because it had thought for more than two passes.

The first change had a price in very busy projects, where reads change about as fast as an agent follows them. So it applies only while a run's later attempts have been short.
This is scale 0.05 and skew 0.5 for 16 hours, seed 7302:

| a fifth attempt after a refresh holds its reads | p99 of added wait, s | in the busiest projects | sixth attempts | parked |
| --- | ---: | ---: | ---: | ---: |
| always, before both changes | 200 | 1,119 | 2 | 0.06% |
| never (d6362bf1) | 195 | 1,466 | 9 | 0.02% |
| if its later attempts took longer than its first | 195 | 1,417 | 7 | 0.02% |
| **if they took half as long** | 195 | 1,175 | 1 | 0.03% |

Of the twelve hours, that brings a park back only to the one that had failed already.
Some price remains. On the fresh seed 7308, the busiest projects waited 1,489 s where they had waited 1,238, and all runs as long as before.
