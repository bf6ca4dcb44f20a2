# Inside an attempt

**The problem.** At full size a first attempt's typical added wait was 129 to 227 ms at 1cf97474, and 92 at 09f51df0. Three quarters of it lay between acceptance and the agent's exit, and nobody had split that.

**Method.** One worker on one core ran `tidewater --agents mount` at 16 runs a second, with 200,000 files and nine stores on four other cores. A proxy added 2 ms to every round trip.
Another client committed 100 times a second, so that each fork was ahead of the cache, as it is at full size. A throwaway patch timed each step of about 450 first attempts.

## The split, at 09f51df0

| part | mean ms | calls in a row |
| --- | ---: | ---: |
| acceptance | 11.8 | 1 to the leader |
| getting a sandbox. The median is 0.1 | 2.0 | |
| starting the agent | 2.7 | |
| lookups of ten files, with their content. The first takes 6.3, since its store must reach the fork | 36.3 | 8.15 |
| lookups of folders | 3.0 | 0.65 |
| the listing | 3.1 | 0.80 |
| context keys and merged files | 1.4 | 0.34 |
| checks with the leader | 1.0 | 0.08 |
| the mount's handlers: 48 requests, of which 31 are lookups and 4 are for writes | 4.5 | |
| the kernel and the agent, between requests | 3.4 | |
| from the last request to the exit | 3.2 | |
| sealing | 0.7 | |
| the commit | 11.5 | 1 to the leader |

So 45 of the 61 ms inside are ten round trips. They are in a row because the program opens one file at a time.
The worker's core spent 18 ms on a run. Profiles at full size had the same shape: the mount was two fifths of the worker, spread thinly.

## Kept

| change | gain by itself |
| --- | --- |
| **A cached file vouches for its folders.** They lie on other shards, of which the cache may have no news, and each took a call | 0.65 calls a run fell to 0.03, and 3.0 ms to 0.1, in one pair. Six later trials had 0.01 to 0.06. In a test, a path of nine names took 8 calls and takes none |
| **The folders above a missing file are asked for at once** | 9 round trips fell to 2 for such a path. `tidewater` hardly has any |
| **An old branch asks who calls only if it must wait.** That read `/proc` for each name | it was 0.3 ms of the worker's 8 in a profile. No trial could show that |
| **The cache catches up while the program starts** | see below |

A reply has news of only one store's shards, a third here. So a file that was cached and unchanged often cost a round trip all the same.
Now a worker asks a few stores in parallel as it starts a command. They wait until they have the fork, so the first real lookup also waits less. One binary ran with that off and on, in turn, at a load average of over 100:

| three seeds | off | on |
| --- | --- | --- |
| lookups of files that a run waits for | 8.19, 8.31, 8.15 | 7.29, 7.29, 7.45 |
| their time, median ms | 37.4, 36.8, 36.6 | 30.1, 30.1, 30.6 |
| inside the attempt, median ms | 60.1, 61.2, 61.2 | 50.5, 54.0, 50.9 |
| added wait p50, ms | 100, 115, 107 | 95, 113, 92 |
| **all lookups and listings that the stores answered, for a run** | 11.5, 11.8, 10.8 | 14.0, 13.6, 12.8 |
| the worker's core, ms a run | 22.9, 21.7, 21.6 | 21.4, 22.8, 21.1 |

**It costs the stores two small calls a run, and at full size they are the fullest machines.** There they computed for 59% of the time with these changes and others, against 53% before.
So a call is made only if it should answer half a read, by the cache's recent use. None is made while three lookups wait, as they should in a backlog. That limit has a test, and no trial under a backlog.

The other client's commits fail the benchmark's checks of order and state, as they must. Two of the pairs also had short windows on both sides, while the machine stalled. A trial without that client had no violation.

## Not built

- **A listing with each lookup.** A file and its folder's listing share a shard, so this would save 0.7 round trips, and send eight listings for it.
- **News in the leader's reply.** It would need no call, but by our estimate 12 MB a second or more from the leader.
- **Folders that stay in the kernel between runs.** That would save 21 requests of 48, but a program that only looks at a folder would go unrecorded.

## A one-line command

[An earlier table](costs-of-exact-fixes.md) had such a run at 45 ms in 0.6 and 61 now. **A warm run is not that much slower.** Forty alternating runs had medians of 24.6 and 26.9 ms, most of the difference in the client.
With 50,000 files, twenty had 42 and 35. The worker's part is 5 to 8 ms.

That table gave a tenth of ten runs. On a new cluster, two of those make a worker's first sandbox, which took 54 to 270 ms in a trace, and once 1,950.
The first two runs together took 349, 266 and 353 ms in 0.6, and 457, 725 and 680 at 09f51df0, on a crowded machine. That is the likely cause.
Under `strace`, both versions spend that time copying the program into memory, once for each worker. The program has grown from 79 to 95 MB, with the libraries for S3 and eBPF.
That cannot explain a doubling by itself, and we won nothing back.

## Wrong guesses

- That most calls were for folders, or for a body after its name. Both had been folded into one call already.
- That init's 2 ms a run here mattered at full size. On Linux 6.18 with one core, `wait4` spins for up to 7 ms if it preempts a dying thread that is removing its entries from `/proc`.
  A plain program shows it once anything has read its `/proc/PID/task`. We did not find who does that here, and the profiles at full size show no such cost.

## What still stands in the way

A run still waits for 8.3 calls in a row: 7.3 files, 0.7 listings and 0.3 keys. Each takes about 4 ms, of which the link is 2, so they are 34 of the 52 ms inside.
Those files are mostly not cached. At full size each changes every 250 s, so we estimate that no worker's cache could answer over 38% of the first eight reads.
The rest is about 15 ms of starting, requests and exit on one core. Outside the attempt, the leader's two calls take 23.

One trial at full size, at b651642b, had these changes and others to the commit path. A first attempt's typical added wait was 68 ms, against 92. Its hosts also took less CPU away, so that is no one change's gain.
