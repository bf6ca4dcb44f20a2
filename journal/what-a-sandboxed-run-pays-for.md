# What a sandboxed run pays for

**The goal** was to halve the four roles' CPU for a landed run against 0.3, and to bring the whole machine's to 0.6. **Both are missed.** [Deferred calls](deferred-calls.md) took a third off the sequencers.
This entry is about the worker and its sandboxes, which [limit a real cluster](a-run-on-separate-machines.md).

**Method.** The clusters of a comparison ran `tidewater` at once, with one seed, on eight cores of a machine at a load average of 40 to 140. Each figure is from one trial of 12 s.
Parts that had not changed differed by up to a tenth, so only counts and shares of a profile show a small gain. Crowded cores are seldom idle, which makes wake-ups cheaper than on a quiet machine.

## The count, and the floor

At 130 runs a second, a landed run took 1.26 attempts and 4.5 ms of the worker, with 45 switches and 22 writes. Of that time, 54% was in the kernel.

| part of the worker | share |
| --- | ---: |
| Go's scheduler and monitor thread | 23% |
| starting and ending a command: pipes, init, the listener, cgroup files | 17% |
| the branch and the commit | 16% |
| connections to other nodes | 13% |
| sampling CPU and memory | 11% |
| the agent's socket | 8% |
| new sandboxes, while the pool grows | 5% |

The floor is an estimate. An attempt waits about 16 times: for its request, two answers of the leader, four of the stores, eight events of the agent, and its exit. The beat below saved 28 µs for each switch.
So a landed run needs 0.55 ms for waking, about 0.45 for the logic (an inline run's cost, less what it burns), and 0.5 for pipes, sockets and cgroups. That is **1.5 ms**.
The same logic takes about three times as long beside process agents as with inline ones. We infer that the agents' starts empty the processor's caches: the machine has no counters that would show it.

## Kept

| change | gain by itself |
| --- | --- |
| **Sandboxes' sockets get different inode numbers.** The kernel hashes sockets by that number for the whole machine, and every tmpfs gave the same. So each `connect` searched one list of all sandboxes | with about 2,600 sandboxes on the machine, from 190 to 35 samples of 31,000: 0.1 ms a run. The old cost grew with each sandbox |
| **A Go agent waits in `ppoll`.** In `read`, it was also woken when the worker took its request | the worker's switches fell from 73 to 65 and from 72 to 66, and its CPU by 5% and 2%. The agent's did not change |
| **The budget for measuring scratch folders is the worker's,** not each tenant's. Forty tenants took 11% of a worker at 40 runs a second | from 156 to 87 samples, in a trial short enough to include many first measurements |
| **A command that has not run is not searched again** for open files with no name | that search had 48% of the workers' CPU beside 4,000 sleepers |
| **A command's CPU count starts from the last one's end,** and a pipe takes one call less | six system calls an attempt. By the profile that is 1 to 2% of the worker, which no trial could show |
| **`bench --agent-program`,** a 3 MB agent in place of the 67 MB binary. Only the benchmark gains | the agents' CPU fell from 12.1 to 11.2 ms, and from 11.6 to 10.4 |

## Tried, and not kept

| trial | commit | gain by itself | why not |
| --- | --- | --- | --- |
| the worker has one processor | d96b9f0 | 7% of the worker | commit p99 rose from 40 to 78 ms |
| and wakes only every 1.5 ms | d96b9f0 | 22% with that: 13 switches in place of 45 | it delays each of an agent's calls, and a real one makes thousands in a row |
| calls to stores wait for a beat of 5 to 10 ms, out of their run's slack | 1e4747f | a quarter of the worker's and the gateway's writes, and 1% of all CPU | added wait p50 rose by 15 to 22 ms |
| 2 ms of timer slack, in place of 0.25 | 3cd7d3a | 9% of the sequencers, 2% of the worker | a call that blocks would hold the only processor for up to 4 ms |
| a core for the worker that its agents do not use | | 9% of the worker, and nothing in all | |
| the nodes' code in huge pages | | none | |
| `GOGC=400` | | 3% of the worker | within the noise |
| the agent slows Go's monitor thread | 1d5badf | none | signalling the threads costs what it saves |

The beat and the timer slack were tried again on a machine of their own, at 700 runs a second, three times each in turn. Its host was noisy, so the agents' CPU is given as a yardstick.

| µs a run | agents | sequencers | stores | workers |
| --- | --- | --- | --- | --- |
| 0.3 | 11,923; 9,348; 9,974 | 2,868; 2,676; 2,810 | 2,118; 1,601; 1,728 | 8,406; 5,479; 6,263 |
| 3cd7d3a, which defers calls to the leader | 11,332; 10,814; 10,137 | 1,614; 1,741; 1,423 | 1,741; 1,770; 1,471 | 7,221; 7,644; 7,161 |
| with a beat of 8 ms | 10,154; 9,587; 10,381 | 1,728; 1,555; 1,719 | 1,581; 1,475; 1,443 | 6,930; 6,904; 7,342 |
| with 2 ms of timer slack | 9,506; 10,098; 7,958 | 1,363; 1,442; 1,110 | 1,685; 1,650; 1,481 | 6,491; 6,716; 5,400 |

## Against 0.3

These pairs had all but the last change to the sandbox, and the large agent. Only 0.3 was built with profile guidance.

| agents, and runs a second | the four roles, µs | ratio | all of the cluster's processes | ratio |
| --- | --- | --- | --- | --- |
| `process`, 110 | 8,786 / 10,538; 8,762 / 10,162 | 0.83, 0.86 | 18,765 / 21,028; 18,377 / 20,364 | 0.89, 0.90 |
| `mount`, 96 | 13,271 / 15,190 | 0.87 | 26,319 / 28,244 | 0.93 |

Both sides began with a backlog, while their sandboxes were made. Added wait p50 was 1,088 and 2,500 ms with `process` agents, against 184 and 974 for 0.3.
A later pair, at a load average of 60 in place of 300, had no backlog. Its ratios were 0.85 and 0.91. Added wait p50 was 46 ms against 33, and commit p99 23 against 16.

## A new cluster on full cores

Four more pairs ran side by side on four cores, for the first 15 s of new clusters, at about 70 commits a second each. Only 0.3 was built with profile guidance.

| scale | added wait p50, ms, against 0.3 | worker's µs a commit |
| ---: | ---: | ---: |
| 0.024 | 131 / 103 | 5,713 / 4,844 |
| 0.029 | 951 / 1,129 | 6,285 / 4,907 |
| 0.029 | 3,417 / 2,191 | 7,797 / 5,748 |
| 0.029 | 1,363 / 1,352 | 5,720 / 4,542 |

So the large gap in waits did not repeat, but a new worker does use more CPU. In a profile of the last pair it had 9,209 samples against 7,549.
Of the difference, 430 were for making sandboxes (309 for their scratch folders on disk), 225 for sharing CPU, 200 for collecting garbage and 145 for sampling sandboxes.
Alone, a new sandbox cost 10.5 ms of CPU against 8.2. On cores that are just full, such a cost would become a backlog. That is the likeliest cause, and no trial has removed it to prove so.
Admission does not seem to hold runs back: in two pairs far past capacity, this version landed 1,245 and 718 runs against 960 and 497.

**Most of the scratch folders' cost came from that machine's disk.** Its ext4 has no journal. There the kernel passes over each recently deleted inode when it picks a new one, and other trials were deleting many.
In a profile of `BenchmarkNewSandbox`, that search (`recently_deleted`) had nearly nine tenths of the time for new inodes. Three alternating pairs of 300 sandboxes gave this:

| the worker's disk | CPU for a sandbox's two folders, ms |
| --- | --- |
| ext4 with no journal, shared | 1.37, 1.29, 0.87 |
| a new ext4 with a journal, on a loop device | 0.32, 0.27, 0.27 |

Setting `chattr +T` on their parent spreads the folders over the disk. In a loop of 1,000, a folder then cost 233 to 302 µs, against 49 to 352 without. It was not kept, since it makes the good case nearly five times as dear.

## 10,000 sleeping sandboxes

Ten tenants sent `run --detach -- sleep 900` to six workers on eight crowded cores. It took six because a process could have only 20,000 open files.

| | empty | with 10,000 |
| --- | ---: | ---: |
| the nodes' and sandboxes' memory, MB | 266 | 3,023 |
| the kernel's, MB | 17 | 5,987 |
| the workers' CPU, cores | 0.07 | 0.66 |
| one more short run, median of 15, ms | 32 | 54 |

All were running after 150 s, of which sending them took 137. A first trial counted only 9,111, since it did not wait for the last to start.
Sampling was the largest part of the workers' CPU: a tenant that has ended no run is not known to be light.
While they started, the workers took 14 to 16 ms for each, against 9 in a trial of 4,000. Half of the time for making a cgroup was a wait for the kernel's one lock on them.

## The commit path

Three times PostgreSQL needs over a third less CPU. Pairs of `commit-path --scale 0.15 --concurrency 384` ran at once. PostgreSQL was not run again.

| | commits/s | the four roles, µs |
| --- | --- | --- |
| rests between batches three times as long (1e207c5), against the usual | 2,713 / 2,793 | 1,082 / 1,118 |
| `GOGC=400`, against the usual | 2,588 / 2,600 | 1,211 / 1,179 |
| this version without profile guidance, against 0.3 with it | 2,717 / 2,880; 2,867 / 3,070 | 1,285 / 1,192; 1,168 / 1,104 |

Writing the log into zeroed space was timed only as a loop of writes and syncs: 202 µs of CPU against 295 for appending, and 218 with direct writes. That would be under 1% of a run.

## What is left

- A poller of the worker's own, and fewer reads of tenants' CPU time. *Both were [built later](fewer-steps-for-a-run.md).*
- Compaction took a fifth of the stores' CPU in one window at 570 runs a second. They flush every 5 s, however little they hold. Rarer flushes would lengthen a restart.

## Wrong guesses

- That wake-ups are most of a worker's cost. With seven tenths of them gone, four fifths of the cost stayed. No other part is over a sixth, so halving it takes fewer steps for a run, and not cheaper ones.
- That the beat for stores had been tested at the gateway. Its first version never reached the gateway's call, which has a context of its own.

## All of it together

47e63b6 and 0.3 ran alternately, three times each, on 32 cores that did nothing else. Both were built with their profiles. `tidewater` had scale 0.175, six workers and 35 s.
The host took much CPU away in the first two pairs, and almost none in the third. In the first, 0.3 landed only 255 runs a second with process agents.

| | 0.3 | 47e63b6 |
| --- | --- | --- |
| four roles, `process`, ms | 16.1, 8.6, 7.3 | 7.1, 7.9, 6.7 |
| of that, workers | 9.7, 4.1, 3.4 | 4.2, 4.9, 4.0 |
| its commit p99, ms | 2,099, 9, 6 | 44, 155, 17 |
| four roles, `mount`, ms | 14.6, 13.9, 14.5 | 13.9, 12.0, 12.9 |
| its commit p99, ms | 148, 129, 33 | 110, 19, 19 |
| `commit-path`, commits a second | 16,499, 23,747, 22,892 | 19,389, 22,308, 23,311 |

So the roles cost about 0.9 of what they did. Sequencers cost less than half, and workers a fifth more.
