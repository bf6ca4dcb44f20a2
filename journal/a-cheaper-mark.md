# A cheaper mark, and a shorter failover

## The problem

At 60,000 runs a second, [the driver](the-leaders-memory.md#the-result-on-32-cores) had a commit p99 of 425 to 1,060 ms, against a target of 100. Of the 1% of commits that may be slow, reservations take 0.3.
The rest is 1.1 s of a trial's 160. A stall of *g* seconds, on a thread that is busy for a part *u*, makes commits slow for (*g* - 0.1) / (1 - *u*). So one failover can use it all, and no mark may stall for 100 ms.

The driver now prints its slow spells. Apart from the failover's, the large ones lay around marks, which came every 10 to 14 s, lasted 120 to 650 ms and took 0.7 to 2 s of CPU.
A mark waits for memory about once for each small object, which was 300 ns. Meanwhile write barriers make every other thread wait in the same way.

## Steering the runtime

    fleet -duration 70s -kill-at 55s -repair-at 0

One trial each at 9956b3d0, with switches, on 32 idle cores and in this order. The first trial on such a machine is usually its slowest. "Helping" is the CPU that goroutines gave to a mark because they allocated.

| | helping in a mark, ms | the thread, µs a run | over 100 ms | commit p99, ms | kept |
| --- | --- | ---: | ---: | ---: | --- |
| as it was | 1 to 523 | 18.0 | 70% | 2,552 | |
| the deciding goroutine locked to its thread | 10 to 546 | 12.8 | 10.1% | 719 | yes, [later](#the-result) |
| marks begun early | 0 to 30 | 12.4 | 8.6% | 337 | yes |
| all processors kept | 2 to 115 | 13.0 | 8.3% | 614 | yes |
| all three | 1 to 55 | 11.9 | 6.3% | 268 | |
| all three, with no collapsing into huge pages | 0 to 20 | 11.8 | 6.9% | 637 | no |

`GOMAXPROCS` cannot change during a mark, so a sequencer that had given processors up marked with three to five. None of this was enough: the mark had to shrink.

## Fewer objects

    go run ./internal/check/loadmodel -scale 10 -duration 45s -drain 0s -record calls
    go test ./internal/sequencer -run none -bench DecidingThread -benchtime 1x -calls $PWD/calls

Four cores of a busy machine, one run each. The last two rows ran side by side. The log, the replies and the snapshot have the same digests in all three.

| | the thread, µs a commit | live objects | a collection, CPU ms |
| --- | ---: | ---: | ---: |
| before | 7.9 | | |
| a batch's records and replies are reused once it is delivered | 7.1 | 1.92M | 598 |
| and a live run is two objects, not five; a hot file's edits lie in slabs; heartbeats drop what is counted | 6.9 | 1.03M | 328 |

The last row's three changes were not timed apart. By counting, runs account for about 0.6M of the objects that went, edits for 0.2M, and heartbeats for 0.06M.
Of those left, runs are 42%, locks and their lists 24%, and what losers keep 25%.

Reuse is safe because `Deliver` is the one place that sends replies, and frees them only afterwards. The simulation delivers the same way, so a response that the ledger kept would show there.

## Huge pages for every busy node

Page faults were 4% of `commit-path`'s CPU, and page tables cost more that no profile shows. Go maps each piece of its heap afresh and touches it at once, so no piece can be marked in time.
A node therefore has Go map up to 4 GiB as it starts, or 12 if it is a sequencer, and marks that once it is busy. [The first such way](bugs/starting-node-takes-gigabytes.md) allocated one block, which Go sometimes cleared. Blocks of 8 MiB bound that.
An idle node takes 7 MB more for each 4 GiB, in tables. A busy worker or store then had four fifths of its memory in huge pages.

| `commit-path` on four busy cores, µs of CPU a commit | small pages | huge |
| --- | --- | --- |
| a prototype, alternately | 1,001, 1,022 | 949, 864 |
| as kept, alternately | 1,004, 929 | 1,064, 864 |
| as kept, two clusters at once | 1,027, 1,241 | 1,017, 1,195 |

**A near miss.** The sequencer's `MADV_COLLAPSE` fills pages that were never touched, and would have taken all 4 GiB. A test that took 44 s showed it. It now passes over those that are mostly absent.

## The failover

| change | gain |
| --- | --- |
| voters stand in turn, the first after 350 ms. Before, each drew a time from 350 to 550 | in 50 simulated failovers, a median of 400 ms for 439, and at worst 413 for 584 |
| a node looks for another leader after 0.1 s of unanswered probes, not 0.3, and leaves one that is deposed at once | it noticed after 0.4 to 0.6 s, by its timers, and is now searching when the election ends. Not timed alone |

**The driver was part of the wall.** It stayed with a killed leader until the connection closed, which Linux does only after freeing the process's memory. It then sent all that it held from one goroutine.
It now leaves as a gateway does, with the same timers. So its figures from before this entry overstate a failover, and the gain in them is not all the product's.

With that driver, the builds from before and after this entry alternated twice, at 10,000 runs a second on four overloaded cores. The failover's spell lasted 0.9 and 1.0 s before, and 0.6 and 0.7 after.
Its p90 was 643 and 593 ms, and then 406 and 534. The leader allocated 11.6 KB a run, and then 10.0.

## The result

    fleet -duration 110s -kill-at 55s -repair-at 80s

One trial each on 32 cores, in this order, with all of the above and switches for the rest. All landed 58,000 to 59,900 runs a second. The host withheld CPU from the first two, which therefore say nothing of their settings.

| mapped ahead | locked to a thread | marks apart, s | CPU withheld, s | commit p99, ms | over 100 ms | of that, the failover | the thread, µs a run | memory, GB |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 12 GiB | no | | 680 | 2,968 | 70% | | 15.4 | |
| nothing | no | | 418 | 903 | 21% | | 13.7 | |
| **12 GiB** | **yes** | **11** | 5 | **39** | 0.46% | 0.22% | 9.3 | 8.3 |
| 4 GiB | no | 3 to 4 | 3 | 77 | 0.79% | 0.53% | 9.9 | 5.0 |
| 4 GiB | yes | 3 to 4 | 2 | 77 | 0.63% | 0.21% | 9.1 | 5.1 |
| 4 GiB | no | 11 | 2 | 113 | 1.25% | 0.47% | 10.4 | 7.9 |

The third was kept. Its marks lasted 71 to 257 ms, and its only slow spell was the failover's. The leader took 75 µs, 8.3 KB and 78 objects a run, so the floor of 3 KB is still far. Most of that is the decoded request.

**A wrong guess.** We first dropped the lock, which had shown nothing while marks hid it. It saves about 1 µs a run, and halves the failover's spell. It is taken only while the heap is large, so a small cluster pays nothing for it.

**What limits it now.** The thread is 52 to 58% busy, and the leader uses 4.5 of its 8 cores. So there is no room for a host that withholds a fifth of the CPU, as the first two trials show.

**The parking at 140 to 150 s is [only partly traced](#the-spell-at-140-s).** We guessed at a change to a popular file. But the driver's script writes one of the six most popular only in runs that arrive at 34, 35 and 74 s.
The table of changed keys could fill at about that time, by an estimate. The driver now prints how many attempts lose, and how many of them to one key.

## Three minutes

The kept setting then ran with the driver's defaults, at e1c413fc. **It misses the target.**

| CPU withheld, s | landed a second | commit p99, ms | over 100 ms | of that, the failover | the parking at about 140 s | the thread, µs a run |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 810 | 49,352 | 3,640 | 78% | | | 18.8 |
| 3 | 59,451 | 133 | 1.20% | 0.13% | 0.65% | 9.2 |
| 4 | 59,487 | 139 | 1.33% | 0.21% | 0.60% | 9.5 |

Without that parking, both calm trials would be under 1%. The trial of 110 s had ended before it.

## The spell at 140 s

It is not the table of changed keys. Three more trials of 170 s ran at 0a5231bd, and the second had a table four times as large.

| table | CPU withheld, s | landed a second | commit p99, ms | over 100 ms | the spell began, s | its part of all commits | attempts lost for 100 landed: before, after | of those, to one key |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | --- | ---: |
| 16 million | 81 | 59,405 | 345 | 3.5% | 139.5 | 1.0% | 16, 43 | 4 |
| 64 million | 10 | 59,180 | 273 | 1.6% | 162.9 | 1.1% | 15, 39 | 1 |
| 16 million | 5 | 59,353 | 207 | 2.8% | 139.4 | 0.7% | 17, 47 | 8 |

The larger table only moved the spell, so it was not kept. Each spell is followed by nearly three times the usual losses, spread over many keys.
That fits writers of popular files that were held behind the readers of 60 s, and then land together. We did not confirm it, and did not try letting them go one at a time.
These trials are also worse than the two above, on a machine whose thread took 9.6 to 10.9 µs a run.

## `commit-path`

Three rounds on 16 cores gave 9,733, 18,213 and 17,481 a second, and 0.5 gave 8,591, 17,920 and 16,713. The host withheld CPU from the first, in which PostgreSQL gave no result in 80 s.
Its best trials in the other two gave 8,210 and 10,560. So the ratio is 2.2 and 1.7, and twice is not reached reliably.

Its profile is as flat as [before](a-thousand-workers.md#what-was-not-gained). On four busy cores, workers took 39% of the CPU, stores 27%, sequencers 15%, gateways 11% and `bench` 8%.
Across them, system calls took 21%, allocation 11%, copying 6% and page faults 4%. No function of ours has over 1.2% by itself. Only the huge pages and the leader's reuse bear on it, and twice PostgreSQL needs 15 to 30% less CPU.

## Tried, and not kept

- **Loading a commit's keys ahead** once it has waited past its screening, as in any backlog. With no screening at all the thread takes 1.8 µs more. Loading ahead gave 10.3 µs against 9.8, side by side.
- **A new profile for the compiler.** `commit-path` took 1,352, 1,091 and 1,246 µs with it, and 1,436, 1,019 and 1,287 with the old.
- **Runs without pointers,** made whole only when a call names them. On paper. It would take 42% of the objects that are left, and put an allocation on the thread.
- **Gateways that encode commits.** On paper. It spares bytes, and marks are spaced by time, so it would shorten none.
