# What the roles spend on a run

**The problem.** With [a queue for each resource](a-queue-for-each-resource.md), a worker's CPU for a landed `tidewater` run rose from 3.6-4.2 ms in release 0.3 to 5.2-5.7.
`perf record` of the worker showed why. Release 0.3 stopped looking at a light tenant's sandbox once it slept. Admission now sampled every sandbox's threads and memory
six times in its first 1.3 s, and then each second. That took a sixth of the worker. Reading tenants' CPU time and setting their weights took another 4%.

## Kept

- **A light tenant's sandbox is sampled every 2 s once it sleeps and has stopped growing,** unless runs wait to start. A tenant is light while its usual run computes for under 50 ms. One run of a second ends that,
  and a tenant with no ended run is not light. The price is that such a sandbox is seen to wake up to 2 s late, where others are seen within 1 s.
  The second sample stays, since only it shows that memory has stopped growing.
- **A sandbox's cgroup files are opened from the tree's top.** Walking their paths, and joining them, was a third of a sample.

Two clusters of one worker ran `tidewater --scale 0.015`, or a little less, at once on four cores of a busy machine, with one seed. A figure is the worker's CPU over 13 s, for each commit of that time.
Compare only within a pair. Trials with three or four clusters overloaded the cores and were dropped, as were two whose sides landed at different rates.

| pair | µs, each trial | ratio |
| --- | --- | --- |
| rare samples, against neither change | 5,022 / 5,761 | 0.87 |
| both changes, against neither | 4,564 / 5,228; 4,715 / 5,575; 4,566 / 5,305; 5,158 / 6,008 | 0.85 to 0.87 |
| both, against 0.3 | 4,518 / 3,864; 5,565 / 4,704; 5,768 / 5,056 | 1.14 to 1.18 |
| the same with `--agents mount` | 9,372 / 8,325; 8,713 / 7,822 | 1.11 to 1.13 |

So the shorter paths gain at most 2% by themselves, which is within the noise. Sampling fell from 16% of the worker's profile to 9%, and in 0.3 it is 3 to 4%.
**About half of the rise remains:** the second sample, reading memory at all, the tenants' CPU time at each tick, and the wake-ups for those.

Those pairs had rare samples under a backlog too. But admission paces a backlog by the sleepers that wake. At twice what two cores could land (`--scale 0.06`), that build landed 0.84, 0.93, 1.06 and 0.88 times
as many a second as one with frequent samples. Two builds that should behave alike there differed by 7 and 15%, so this proves little. Samples now stay frequent while any run waits, which gives up the saving
under overload. Without a backlog the final build takes 0.88 and 0.90 of the worker's CPU with frequent samples (4,954 / 5,633; 5,189 / 5,756). Every build failed the check of fairness in every overloaded trial, on a machine with a load of 200 or more.

## Samples only when they decide something

This supersedes the rare samples above. A light tenant's sandbox is not sampled at all once it is seen asleep, and its memory is not read. Samples resume when that tenant has a backlog, when agents use three quarters of the cores,
or when they hold a fifth of the memory. Without the second, sleepers that woke unseen could pile up with no backlog ever forming.

Three clusters ran `tidewater --scale 0.01` at once, at a machine load of 25 to 130. The worker's µs for a commit were 5,072, 5,448 and 5,444, against 6,045, 5,782 and 5,930 before, and 4,639, 4,817 and 4,547 for 0.3.
So it saves 6 to 16%, and the worker is still 9 to 20% dearer than in 0.3, though it now samples as seldom. Two more trials were dropped because tests overloaded their cores. In those it saved nothing, or was half as dear again as 0.3.

## Tried, and removed

| trial | commit | gain by itself | why it is not kept |
| --- | --- | --- | --- |
| rare samples on a common beat of 100 ms | a2df56a | 4% of the worker, in two pairs | 10,000 sleepers would be sampled 500 at a time. What that does to commits was not measured |
| reading a light tenant's CPU time at every tenth tick, while none of its runs computes | aefe954 | 4% of the worker, in one pair | a sleeper that wakes is charged half a second late. Shares were not tested with that |
| a fixed gap between the leader's batches of calls | 1669156 | below | it slows short runs, at rates at which the sequencers have CPU to spare |

With the first two, the worker was still at 1.12 times 0.3.

At low rates a sequencer pays for each log entry, and hardly for deciding: the log's write and sync take 22%, and most of the rest is sockets and Go's scheduler. The leader spaces its batches only from
8,000 items a second. These trials spaced them always, one cluster at a time. The first columns are one trial each of `tidewater --scale 0.1 --agents inline`, at 376 commits a second. The last are two of `commit-path`.

| gap | sequencers, µs a commit | commit p50 and p99, ms | commits/s with 1 agent | with 8 |
| --- | ---: | --- | --- | --- |
| none | 2,048 | 3.6, 18.7 | 120, 137 | 633, 688 |
| 2 ms | 1,644 | 3.8, 17.2 | 145, 151 | 633, 612 |
| 5 ms | 1,350 | 6.2, 19.0 | 83, 86 | 433, 580 |
| 10 ms | 1,040 | 9.5, 25.1 | | |

A gap of 2 ms saves a fifth, at no cost that this slow machine could show. It is the one to try again, on a fast disk and with a hot file, whose writers wait for a batch each.
With 5 and 10 ms, 4% fewer runs had landed when the one-second drain ended. Pairs with no gap differed by as much, and the cause was not found.

## Wrong guesses

- That a mounted run's 15 calls to stores are most of what it adds. The worker's connections take a tenth of its CPU, and serving FUSE requests 28%. No single function stands out, so nothing was changed there.
- That rare samples had broken fairness. Both builds fail that check when a drain of 1 s cuts runs off, and neither did on the same seed with 15 s.

## The whole program against 0.3

Commit 4c6ff92 and b275c58 ran alternately, three times each, on an otherwise idle machine of 32 cores. `tidewater` had six workers, scale 0.175
(700 runs a second) and 25 s. The host was contended in the third run of b275c58, and in the second and third of 4c6ff92.

| | b275c58 | 4c6ff92 |
| --- | --- | --- |
| `process`: the worker's CPU for a run, ms | 5.5, 3.6, 5.6 | 4.1, 4.9, 6.4 |
| `process`: all four roles' | 10.3, 7.6, 10.7 | 8.3, 9.3, 12.2 |
| `process`: commit p99, ms | 34, 5.5, 19 | 5.6, 13, 23 |
| `mount`: all four roles' CPU, ms | 15.7, 15.1, 18.6 | 15.7, 17.8, 19.5 |
| `mount`: commit p99, ms | 24, 48, 42 | 7.4, 79, 45 |
| `commit-path`, commits a second | 24,457, 24,659, 17,199 | 24,864, 18,110, 16,934 |

No difference is larger than the scatter. The quietest runs put the worker 16% higher with `process` agents. The leader's pipeline cannot show at this rate.

## Beside release 0.3

    branchyard up --workers 6
    branchyard bench tidewater --scale 0.175 --duration 30s --drain 3s --seed $RANDOM --agents process   # or mount

That is 700 runs a second on one machine. Each cell has three trials, which alternated between the versions. CPU is in ms for a landed run, retries included.

| | the four roles' CPU | the agents' | commit p99, ms | short windows of 201 |
| --- | --- | --- | --- | --- |
| `process` | 7.5, 8.1, 7.4 | 8.5, 8.8, 8.3 | 17, 17, 18 | 0, 0, 0 |
| the same in release 0.3 | 11.1, 9.6, 10.4 | 11.3, 9.0, 9.7 | 43, 12, 12 | 112, 0, 0 |
| `mount` | 14.2, 16.1, 14.4 | 11.9, 15.0, 13.1 | 20, 36, 26 | 0, 37, 0 |
| the same in release 0.3 | 15.4, 16.2, 16.3 | 14.0, 14.8, 14.4 | 70, 96, 60 | 0, 177, 11 |

## An earlier run, role by role

These are of release 0.2 or earlier, on one virtual AMD EPYC with 32 cores.

    branchyard up --workers 6
    branchyard bench tidewater --scale 0.2 --duration 25s --drain 1s --seed $RANDOM --agents process   # or mount

That offers 800 sandboxed runs a second to one machine. The cost is all the time that its 32 cores were not idle in the last 11 s, by `/proc/stat`, divided by the commits
of that time. So it includes retries, each attempt's own 2 ms, the kernel's threads and `bench`. Three runs each; the rows for roles are medians.

| | `--agents process` | `--agents mount` |
| --- | --- | --- |
| **the machine's CPU for each landed run, ms** | 18.5, 18.8, 19.9 | 26.2, 29.8, 31.3 |
| of which workers' own processes | 4.3 | 9.5 |
| sequencers | 1.9 | 1.8 |
| stores | 1.1 | 1.5 |
| gateways | 0.5 | 0.5 |
| agents, their sandboxes and the rest | 11.0 | 16.5 |
| landed a second | 772 to 779 | 665 to 782 |
| commit p99 | 12 to 29 ms | 45 to 48 ms |
| added wait p50 | 33 to 69 ms | 0.5 to 5.5 s |

This was the slow machine. With `mount` it did not keep up, and all three runs failed the check of fairness. Merely starting and ending the scripted agent takes 3.4 to 5.1 ms there, for each of a run's 1.3 attempts.

An agent that uses its mount costs 1.6 times as much, because the first look at each name is a FUSE round trip. That is how the read is recorded.
At this rate little is batched: a sequencer's part is over ten times what it is on [the commit path](../docs/performance.md#the-commit-path).

## Timing one run

`TestCost` measures one run on an idle cluster: the latency of `run -- true`, the worker's CPU for a scripted run, and `grep -r` over 20,000 files against the local disk.

```sh
go test ./e2e -run TestCost -v -cost "$(which branchyard)"
```
