# The thread waits for memory

**The problem.** The deciding thread took 8 to 15 µs a run in its benchmark, and 24 to 30 in a cluster. It has 25 at scale 10, and the goal was 15.

Every figure here is from one virtual AMD EPYC whose other cores were busy with other work. Its speed varied by a third from minute to minute, so only pairs that ran at the same time can be compared. Each is one run.

## An honest benchmark

The old one made its requests on the thread that it timed, so they were in its cache. It reserved nothing, nobody waited, no file was merged, and heartbeats were empty.

The load model now records its calls at scale 10, with checks, receipts, bodies and 1,000 workers' heartbeats added. The benchmark replays them, with decoding, encoding and the collector on other threads,
and fails if the head ever differs. That is 3.5 calls for each commit, about 200,000 live runs, and Zipf reads of 20M files. **The old benchmark gave 11.9 µs here, and the new one 32.5.**

| of those 32.5 µs | |
| --- | ---: |
| the reservations' Go map, with the reads that slow attempts protect | 6 |
| the table of changed keys | 5 |
| allocating | 3 |
| timers | 3 |
| waking the encoder, and encoding | 1.7 |
| requests that another core decoded | 1.6 |
| the commit hash | 1.6 |

The collector's write barrier was only 0.5, and its assists did not show. It still leaves out Raft, snapshots and TLS, and a run's last check comes in the same tick as its commit, which flatters the cache.

## The roofline

| a random line in 512 MB | with small pages | with huge pages |
| --- | ---: | ---: |
| when the next load depends on it | 519 ns | 239 ns |
| among many prefetches | 32 ns | 4.7 ns |

Even in 8 MB a dependent load took 150 to 180 ns, so the shared cache is no help. We count about 190 lines for each run. All overlapped they would take 0.9 µs, and SHA-256 takes 0.4,
so we put the floor at 2 to 3 µs. Each miss that is not overlapped costs as much as fifty that are.

## What each change gained

| change | commit | before and after, µs |
| --- | --- | --- |
| prefetch instructions a few calls ahead, in place of loads for a whole group | 844f12f | 32.5, 31.1, not at the same time. No gain that we can show by itself; the later steps use it |
| huge pages that stay whole | 7456b66 | 26.5, 25.9 |
| locks in a table that can be loaded ahead | c7d9545 | 31.8, 30.4 |
| loading ahead in the timers' passes | 64be96d | 30.4, 29.2 |
| changed keys, the hash's input and new runs made by the decoding threads; messages from slabs; fewer wake-ups of the encoder | 93e9450 | 21.8, 19.4 |
| collecting at four times the live heap, not twice | | 19.4, 17.8, for twice the memory. We took three times (57b7d8b) |
| **all of those,** with c8d4175 | | **37.7, 22.8** |
| the tables' lists of buckets kept in the cache, and a longer lead | | 21.5, 20.8 |
| loading ahead on followers | | a follower's 9.7, 8.0 |

So the thread takes 0.58 of what it did. The best that it gave alone on seven cores was 17.7 µs. **The goal of 15 was missed on this machine.** The cluster's 24 to 30 would become 14 to 17,
which is an estimate. The whole process took 40 to 48 µs a run, apart from its network, where it took 66 to 70.

**Huge pages were mostly lost.** A process marks 4 GiB of addresses for them by allocating a block and freeing it. After that, as little as 10 MB of a 670 MB heap was in huge pages,
and the amount differed from run to run. We blame the runtime's scavenger, which takes the freed block for memory to give back. Giving it back at once leaves 65 to 90% in them.

## What was not built

The profile is flat again. Waiting for prefetches is an eighth of it, and the rest of the table of changed keys a fifth.

- **Validating on other threads** would take away about 4 µs, but the table would have to be safe to read while it changes.
- **Dropping the check** before the reads that follow an agent's thinking would save about 3 µs, and lose more attempts.
