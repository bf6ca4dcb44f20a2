# The leader's memory

## The problem

At 60,000 runs a second, the deciding thread has 16.7 µs for each, and it took 12 to 16. The leader allocated 12.3 KB and 86 objects for each run, so the collector marked every 3 s.
A mark slows the thread, by its write barrier and by emptying the caches. Near its limit, the thread then builds a backlog, and that is commit latency.

The floor is about 3 KB: the request once, the entry once for Raft, the live run, and the replies.

## On 32 idle cores

    fleet -rate 60000 -duration 90s -kill-at 40s -repair-at 60s -behind 20s

The builds alternated on one virtual machine. The second has [the feed's fix](repair-and-the-feed.md) and [the smaller budget](room-under-p99.md), and nothing of what follows.

| | landed a second | commit p99, ms | repairs |
| --- | --- | --- | --- |
| release 0.5 | 46,696, 53,324, 50,096 | 2,491, 882, 1,808 | unfinished |
| 520d2fcf | 57,896, 59,056, 9,333 | 493, 320, 25,700 | 4.5 s in the first two |

The host withheld 855 s of CPU from the last of those. In the other two, 32% and 13% of commits took over 100 ms. The leader took 86 to 93 µs a run, and its thread 13.5 to 15.3, which is 78 to 95% of its time.
It collected once or twice in 5 s, and those periods had a p99 of 140 to 300 ms. Its heap was 3 to 5.7 GB, and the follower's reached 12 during repair. So the thread and the collector are the walls.

## Method

    fleet -rate 24000 -cores 4 -duration 45s -warm-up 20s -kill follower -kill-at 1s -repair-at 0 -profiles DIR

All of it shared six cores of a machine with a load average of 30 to 90. So the counts can be trusted, and CPU to about a tenth. The thread's time is its CPU in a profile of 10 s.
Commit p99 was 69 to 260 ms with no order among the builds, and says nothing. Each row adds to the one above. The first two alternated twice, and the others ran once.

| | KB a run | objects a run | live objects | CPU a run, µs | the thread, µs | marking in 10 s, CPU s |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| before | 12.3 | 86 | | 77, 73 | 14.6, 14.3 | 1.16, 1.43 |
| the heap in huge pages | 12.3 | 86 | | 70, 67 | 12.8, 11.7 | 0.78, 0.72 |
| one buffer for Raft's messages | 11.6 | 86 | 2.3M | 72 | 15.2 | 1.00 |
| entries encoded into pooled buffers | 10.8 | 85 | 2.4M | 65 | 12.5 | 0.90 |
| directories without pointers | 10.7 | 86 | 1.5M | 71 | 12.7 | 0.76 |
| `NewCall` without copies or spare room | 10.4 | 84 | 1.4M | 73 | 14.0 | 0.73 |

The buffer for messages saves 0.8 KB for each follower, and this trial had one. Only the huge pages changed the CPU by more than the noise.

## Huge pages

A random load costs [half as much](the-thread-waits-for-memory.md) in huge pages. Many kernels give them only on request, and Go does not ask.
The first way of asking allocated a large block in order to mark it, and [could fill a container](bugs/starting-node-takes-gigabytes.md). This one allocates nothing.
Once 512 MiB are in use, it looks up the heap's mappings, and has the kernel collapse them. A mark cannot be set once for all, since Go maps each new piece afresh.

The first version, which the table has, collapsed each new part at once. That put 95% of the process in huge pages, and we took its worse p99 (195 and 105 ms, against 82 and 69) for noise.
But one collapse took 8 to 10 ms here, where faulting in the same 2 MiB of small pages took 1. We take it that this machine's host takes free huge pages back, and must supply them again. Every page fault waits for the copy.
Touching a spare huge page first only shortened that to 3 to 5 ms. So it now rests ten times as long as each copy took. Here that converts about 20 MB a second, so a trial of a minute or two gets only part of the gain.

## Rarer collections

    fleet -rate 50000 -sequencers 1 -stores 3 -cores 5 -duration 45s -warm-up 20s -kill-at 0 -repair-at 0

A leader alone fits on six cores at that rate. Its thread's own clock, read twice a second, showed about 9.5 µs a run between collections, and 15 to 16 for a second or more around each. One came every 3 to 5 s.
Write barriers, sweeping and emptied caches explain part. The backlog adds the rest: a call that waits for 16,384 changes must have its keys looked up again, by the thread.

So while 384 MiB or more are live, the heap may now grow by what 15 s allocate, up to a quarter of the memory. A small or quiet sequencer is as it was. The trials are in their order, on the same busy machine.

| | over 100 ms | commit p99, ms | CPU a run, µs | the thread's CPU in 10 s | marking in 10 s | memory |
| --- | --- | --- | --- | --- | --- | ---: |
| three times what is live | 27%, 40%, 53%, and between the two below 17% | 458, 702, 874, 375 | 61, 67, 68, 61 | 6.2 to 6.3 s in two | 1.9 s | 3.2 GB |
| spaced by time | 1.9%, 13% | 139, 924 | 54, 57 | 4.9, 5.6 s | 0.6 s | 6.1 GB |

An earlier prototype on four cores had found no gain, since one mark still makes a backlog. It does, but a third as often. Growing costs once: the thread was 85% busy for the 10 s in which the heap first took its 4 GB.

## What the thread does

Between collections, nothing in its profile stands out. Waiting for prefetches takes 12%, allocation 13%, the ring of recent changes 6%, the table of locks 6%, rebasing the lockfile's edits 6%, timers 5% and turns among tenants 4%.
Having another thread allocate the replies would save 2%, so we left that. Gateways that encode commits would take nothing from this thread but the lines of a request that it loads.

`BenchmarkDecidingThread` replayed 30 s of scale 10, and took 7.4 to 8.4 µs a commit apart from Raft. Four small changes each ran three times, side by side with the code as it is. None was kept.

| change | the thread's time |
| --- | --- |
| no prefetch of the locks themselves | +1, -2, -1% |
| loading half as far ahead | 0, -2, 0% |
| four times the chains for recent changes | 0, +1, +3% |
| a table of locks that is a sixth full at most | -2, -7, -1%, for three times the slots to mark |

## What a failover costs

A gap of 0.4 s at 80% load takes another 1.6 s to drain, so about 1.7 s of commits are slow. That is an estimate. It is 1% of a trial of three minutes, and 0.3% of ten.
So with 0.3% parked, a short trial at 60,000 a second misses a p99 of 100 ms by its failover alone, until the thread takes under about 11 µs a run.

## The result on 32 cores

Three trials of the driver's default three minutes, at 545dafba. Release 0.5 was not run beside these.

| CPU that the host withheld, s | landed a second | commit p50, ms | p99 | over 100 ms | the thread, µs a run | longest repair, s |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 991 | 33,938 | 430 | 6,075 | 88% | 28.0 | 5.2 |
| 171 | 61,279 | 24 | 1,057 | 23% | 13.9 | 12.4 |
| 109 | 59,424 | 12 | 425 | 9% | 13.1 | 7.4 |

The leader allocated 10.2 KB a run in the last two, and its heap reached 12 GB. In the last, most periods of 5 s with no collection had a p99 of 22 to 90 ms, and those with one 90 to 470.
So a mark still misses the target by itself. Both also had one period, at 140 to 150 s, in which over 1% of commits were parked and a quarter fewer landed. That was not traced.

[The next entry](a-cheaper-mark.md) goes on from here.

## Not built

- **Reusing replies and requests,** which are 1 and 4 KB. The ledger keeps parts of both for as long as it likes. A mistake there sends one run another's answer.
- **Decoding without copying strings.** It would save about 20 objects on threads that have time to spare, and no bytes. Every string that the ledger keeps would pin its whole request.
- **Gateways that encode commits.** It has the highest risk. It would at best halve what is allocated, and spacing the collections gains more than that, for memory.
