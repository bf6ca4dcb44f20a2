# Side by side with earlier versions

**The question.** Polls, staging of small rewrites and most of a sandbox's set-up had gone, and searches, restarts and a new measure of shares had come. Each was measured by itself,
often on a busy machine. This is their sum, on quiet 32-core virtual machines. The commands are in [the manual](../docs/performance.md). Versions took turns, with a new cluster and a fresh seed each time.

| measure | earlier, each run | now, each run | ratio of medians | goal |
| --- | --- | --- | ---: | ---: |
| `commit-path` on 16 cores, commits/s: PostgreSQL, and 060bfb1 | 8,833, 9,118, 9,512 | 17,309, 17,884, 17,900 | 1.96 | 3 |
| eb55a06, and the same runs | 15,963, 18,960, 20,213 | | 0.94 | |
| eb55a06 and 522a9c2, on a noisier machine | 13,301, 15,338, 17,127 | 14,619, 15,396, 17,387 | 1.00 | |
| d1aa4df and 0cf7f44, for 5 s with 1,024 agents | 8,776, 9,907, 10,370 | 15,350, 17,728, 19,073 | 1.79 | |
| the machine's ms for a sandboxed run: eb55a06, and 90c6f63 | 25.4, 27.2, 29.8 | 19.4, 20.5, 20.7 | 0.76 | 0.5 |
| `--agents mount` against `process`, both at 90c6f63 | | 29.8, 30.4, 30.5 | 1.48 | 1.3 |
| a quiet cluster's sequencers, cores: eb55a06, and 90c6f63 | 0.21, 0.22, 0.25 | 0.13, 0.15, 0.15 | 0.66 | 0.1 cores |

**Every goal in the table is missed.** 0cf7f44 was built with a compiler's profile that still had the packages' old paths, and so was the plot against cores.

**`commit-path` gained nothing.** Its runs end before they would poll, and replace their files outright. The gateways' CPU for a commit rose from 63 to 83 µs, and it rose in all six pairs of runs.
We did not profile that. The other roles are within eb55a06's range, but for `bench`, at 59 µs against 48.

**Where a sandboxed run's gain is,** as medians in ms:

| | eb55a06 | 90c6f63 |
| --- | ---: | ---: |
| workers' own processes | 5.6 | 3.7 |
| stores | 3.1 | 1.3 |
| sequencers | 2.4 | 2.6 |
| gateways | 0.6 | 0.6 |
| agents, sandboxes, the kernel's threads and `bench` | 15.5 | 12.3 |

The last row includes any gain in the scripted agent's own start, which was not measured apart here. Removing the polls did not make the sequencers cheaper at 800 runs a second.
eb55a06's worst run was on a machine that waited 15 s for its host, had a backlog, and failed the check of fairness.

## Again, with fitted processors

After [second designs](second-designs-for-cost.md), at 0122cde. The host was busy: in each round of two to three minutes, the machine's cores waited 90 to 420 s for it.

| measure | earlier, each run | now, each run | ratio of medians | goal |
| --- | --- | --- | ---: | ---: |
| `commit-path`, commits/s: PostgreSQL | 6,510, 6,557, 7,287 | 13,756, 13,974, 17,138 | 2.13 | 3 |
| eb55a06 | 14,216, 15,030, 15,988 | | 0.93 | |
| its gateways, µs a commit | 77, 80, 86 | 73, 91, 91 | 1.14 | |
| d1aa4df and 1c04692, for 5 s, on another machine | 9,484, 10,651, 12,456 | 16,759, 19,061, 19,673 | 1.79 | |
| the machine's ms for a sandboxed run: eb55a06 | 27.0, 27.5, 35.5 | 18.5, 18.8, 19.9 | 0.68 | 0.5 |
| the scripted agent's start and exit, ms: eb55a06 | 3.31, 4.06, 4.93 | 3.35, 4.14, 5.05 | 1.02 | |
| `--agents mount` against `process` | | 26.2, 29.8, 31.3 | 1.58 | 1.3 |

**None of the gain is in the scripted agent's start.** That is the median CPU of 400 starts with no script, taking turns, from fresh copies of both binaries.
eb55a06 fell behind the offered rate in two runs, and so did `mount`. Against eb55a06's one run that kept up, the ratio is 0.70. The mount's ratio rose because `process` gained more.

**`commit-path` is still slower than eb55a06's.** Two more machines gave 0.86 and 0.96. A restart's digest of each request is 5% of a gateway. Workers take up to a fifth more, and comparing profiles showed no one cause.

## Two traps

**Busy time has two readings.** We took elapsed time less idle, waiting and stolen time. The sum of the busy columns of `/proc/stat` is lower: 21.7 to 27.9 ms for eb55a06, 16.7 to 17.0 now,
and 27.4 to 27.7 with the mount. By that reading the ratios are 0.70 and 1.64.

**A short drain can fail the check of fairness on an idle cluster.** One quiet run of three did, at 90c6f63: `tidewater --scale 0.005 --duration 14s --drain 1s --agents inline --seed 11347`.
A tenant is said to get none of a share of 0.2 ms of CPU. It repeats with that seed, and with `--drain 30s` no window is even saturated. The likely cause is that
runs which the drain killed count as demand that was never met. The judge was not changed.

## The commit path by role and by cores

These are of release 0.2 or earlier, on one virtual AMD EPYC with 32 cores.
In [the trial beside PostgreSQL](../docs/performance.md#the-commit-path), on a slow machine, a commit took 1.0 ms of CPU: 394 µs in workers, 293 in stores, 141 in sequencers, 91 in gateways and 77 in `bench`.
On a quieter machine, with `--duration 5s`, and with the cluster and the load pinned to fewer or more cores:

| cores | commits/s, each run | commit p99, ms | CPU for a commit, median, ms |
| ---: | --- | --- | ---: |
| 2 | 2,513, 2,703, 3,140 | 103 to 128 | 0.72 |
| 4 | 5,233, 5,964, 6,633 | 58 to 76 | 0.62 |
| 8 | 9,153, 9,791, 11,055 | 27 to 34 | 0.72 |
| 16 | 16,759, 19,061, 19,673 | 27 to 33 | 0.73 |
| 32 | 18,020, 21,249, 22,606 | 26 to 33 | 0.88 |

![Commits a second against cores](../docs/images/throughput-by-cores.svg)

Up to 16 cores, CPU is the limit and the rate grows with it. On 32, the default cluster with its 1,024 agents keeps only about 19 busy. More agents or nodes were not tried there.
