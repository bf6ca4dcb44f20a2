# The figures of eb55a06

This is what the manual gave for that release. [The manual](../docs/performance.md) has today's, and [a later entry](side-by-side.md) compares the two.
The latency of one run, hot files, growth, imports and recovery on one machine have not been measured since.

All figures have syncs on and three replicas. [benchmarks.md](../docs/benchmarks.md) describes the tools and defines the measures.

| hardware | what it is |
| --- | --- |
| one machine | a virtual AMD EPYC with 32 cores and one disk, running all nodes as separate processes over loopback. Such machines differ in speed by up to three times, so compare only figures that were taken side by side |
| 256 machines | virtual AMD EPYCs, about 2 ms apart: 240 with one core and 16 with eight. Their speeds differ by up to a factor of 2. Their traffic goes through tunnels that use their cores, and that are full at about 45,000 packets or 125 MiB a second |

## Landing agent runs

    branchyard init --shards 28 --slots 256 --sequencers … --stores … --gateways … --workers …
    branchyard bench tidewater --scale 1 --duration 10m --seed 9161 --drain 300s

That is 40 tenants, 2M files and 4,000 runs a second, each a sandboxed process with a mount. The 256 machines ran 250 workers. The large ones also ran
five sequencers, seven stores, three gateways and `bench`. One run:

| | |
| --- | --- |
| landed | 3,969 runs/s of the 3,975 offered that ought to commit, with 21,000 to 24,500 live. All 2,384,995 landed in the end, the 263 long and 247 wide ones among them |
| the checker | no violation; five aborts at worst |
| commit latency, p50 and p99 | 21 ms and 64 ms, with 0.47% of commits parked. Those waited for up to 106 s |
| added wait, p50 and p99 | 98 ms and 22 s. At the median a long run waited 77 s, and a wide one 22 s |
| attempts for each commit | 1.17 |
| CPU for each commit | agents with their sandboxes 8.2 ms, workers 6.2, stores 2.6, sequencers 1.0, gateways 0.6 |
| memory | the leader 478 to 621 MiB, with no trend; at most 1.8 GiB for a store and 335 MiB for a gateway |

The report found that the backlog of long runs grew between the second and the last quarter of those ten minutes. Ten minutes are only a few of their waits.
In [three simulated hours](reservation-policy.md), live long and wide runs stayed between 66 and 102 by quarter. They rose throughout in one hour, and not in the other two.

**Against plain retry,** whose added wait at p99 must be no better, on seed 9161. Plain retry was not run on the 256 machines.

| | added wait p99 | with plain retry | wide runs that plain retry landed |
| --- | ---: | ---: | ---: |
| the same ten minutes, in [the ledger's model](reservation-policy.md) | 20 s | 40 s | 6 of 246 |
| one machine, `--scale 0.5 --duration 4m --agents inline`, one run each | 19 s | 36 s | 4 of 48 |

**With a flood.** On the same machines, one tenant then offered 20 times its share for 50 s, and the cluster landed about 7,000 runs a second. In one run, the worst tenant's worst window had
81% of its share of commits, and 97% of CPU. The flood's own figure counted its failed attempts too. Only the flood was refused, and no other tenant's commit p99 was over 127 ms.

**With faults too.** In an earlier version's run of such a flood, the leader, a store and ten workers were cut off together. The other tenants landed 2,049 runs in that second
and 4,872 in the next, and the lost workers' runs had receipts in 11 s. No answer was wrong, but six tenants of weight 1, each with a wide run under way, got 77 to 80% of a share.

**On one machine,** with six workers, `bench tidewater --scale 0.2 --duration 45s --seed 4217 --drain 15s` landed 787 sandboxed runs a second in each of three runs, which was all that
it offered. Commit p99 was 12 to 26 ms.

## The commit path

    taskset -cp 0-15 $$
    branchyard up --allow-inline
    branchyard bench commit-path --duration 10s --seed $RANDOM

A run reads 23 files of 2 KiB and replaces 3, and 1,024 inline agents run at once. PostgreSQL 18.6 does the same in one stored function, with
a primary and two standbys, one of them synchronous, and the 64 or 128 agents that suit it best. They ran alternately on the same 16 cores.

| machine | PostgreSQL's commits/s, each run | Branchyard's | ratio of medians |
| --- | --- | --- | ---: |
| with other tests on its other cores | 9,293, 9,514, 10,227 | 17,655, 17,917, 18,500 | 1.9 |
| another, idle, with an earlier version | 7,762, 7,905, 8,326, 8,339, 8,493, 9,307 | 16,141, 18,388, 19,370 | 2.2 |

Branchyard's commit p99 was 29 to 36 ms. On each machine its worst run is 1.7 times PostgreSQL's best.
It needs the larger number of agents: with 512 it lands 15,100 a second, and with 64 about 4,500. CPU is the limit. A commit takes 0.75 ms of it: 304 µs in
workers, 227 in stores, 110 in sequencers, 61 in gateways and 45 in `bench`. No function stands out in any of them.

On the 256 machines, with 1,000 worker processes and `--tenants 400`, one run each:

| stores | gateways | commits/s | limit |
| --- | --- | ---: | --- |
| 6 large | 7 large | 18,189, with a p99 of 94 ms | the stores' tunnels, at 115 MB/s each |
| 12 large | 24 small | 9,185 | probably the gateways |
| 3 large | 24 small | 8,286 | the same |
| 39 small | 7 large | 2,500 | whole groups of stores fell behind, and every agent soon waited for one |

With gateways to spare, on a smaller cluster of 31 workers and stores with 2 cores, 3 stores landed 5,018 a second at best and 12 landed 13,707.

## One run

    go test ./e2e -run TestCost -v -cost "$(which branchyard)"

A static build and one worker. The same code on a fast machine and on a slow one:

| | fast, one run | slow, three runs |
| --- | ---: | ---: |
| `run -- true`, p50, from package `client` | 3.0 ms | 8.5 to 10.9 ms |
| from the command line | 8.2 ms | 22.6 to 24.8 ms |
| of which starting the binary | 3.8 ms | 10.2 to 10.7 ms |
| CPU for a short scripted run, sandbox and mount included | 3.4 ms | 9.2 to 9.6 ms |
| the first `grep -r` over 20,000 files, against local disk | 6.7 to 7.7 times | 6.5 to 9.8 times |
| the second | 1.5 times | 1.1 to 1.9 times |
| `go build` with a warm cache, against local disk | 1.2 times | 1.0 to 1.2 times |

The first look at each file costs a FUSE round trip, since that is how the read is recorded.

A `tidewater` run costs more than a short one, with its retries and its own 2 ms: see [above](#landing-agent-runs).
An idle agent takes 2.0 MB, by the growth of a worker's memory cgroup.

## Hot files

| | commits/s | load average |
| --- | ---: | ---: |
| a changelog and a lockfile together, 2,400 offered to each | 4,784 | over 30 |
| a file with no rule, repairing agents, 240 offered | 242 and 242 | 110 |
| the same, 400 offered | 390 | 110 |
| the same, 240 offered | 177, and falling behind | 170 |

The commands were `bench hot-files --agents inline --hot-only`, with `--variant both --rate 4800` for merged edits, and `--variant none --rate 240 --think 0 --repair 0.1` for no rule. A turn at a file with no rule costs one call and one synced append.

## As things grow

    taskset -c 0-2 go test ./e2e -run TestGrowth -v -timeout 30m -growth 1,10

One run each, on three cores, at a load average of 35 to 90. Each time includes about 10 ms of starting the command.

| | usual | ten times |
| --- | ---: | ---: |
| files; names in one directory; commits | 30,000; 10,000; 2,000 | 300,000; 100,000; 20,000 |
| `run -- true` | 17 ms | 17 ms |
| `cat`, `log`, `log PATH`, `diff`, `ls` of 100 names | 11 to 29 ms | 11 to 26 ms |
| `ls` of the large directory; `log` of it | 64 ms; 91 ms | 534 ms; 190 ms |
| a run that reads all of that directory, and commits | 0.75 s | 9.0 s |
| a run that creates 500 files; 5,000 | 77 ms | 553 ms |
| a run that writes 10 MiB; 100 MiB | 217 ms | 1.6 s |
| `context list` of 25 MiB; 250 MiB | 0.9 s | 6.3 s |
| `export`, which is as fast as `cp -r` | 0.5 s | 9.4 s |
| `export --git` | 2.8 s | 24 s |
| `backup` | 0.3 s | 2.7 s |
| `verify` | 0.9 s | 5.4 s |
| a restart, until a commit | 0.5 s | 0.6 s |
| a store's rebuild from an empty disk | 0.2 s | 1.8 s |

`branchyard import` of 2M files of 2 KiB, on 16 cores, took 28 and 40 s as the first load on a newly started machine (70,600 and 50,400
files a second). Six later imports, each into a new cluster, took 13 to 17 s.

Over 1.4 million commits of `commit-path --concurrency 64` with `retain 10000`, in 320 s, the log levelled off at 510 to 580 MiB on disk. A sequencer stayed
at 240 MiB of memory, a worker at 1.1 GiB, and a store at 660 to 820 MiB, with 1.2 to 1.9 GiB on disk. Receipts are kept for good. If two of a shard's three
replicas apply too slowly, [new runs are refused](../docs/tenants.md#backpressure) before the log has grown by 1 GiB.

## Recovery

    branchyard chaos --only kill:leader,kill:store,kill:gateway,kill:worker --faults 12 --seed 59 --agents inline --scale 1 --pace 0.1

One machine, over 4,000 commits a second, and three faults of each kind:

| after SIGKILL of | |
| --- | --- |
| the leader | commits resume in 0.44 s at the median, and 0.49 s at worst |
| a store; a gateway | commit p99 is 44 ms at worst; 33 ms |
| a worker | its runs have receipts in 10 s |

## Sizing a cluster

These follow from the costs on the 256 machines, for runs like `tidewater`'s. Leave each role half idle.

| for each 1,000 runs/s | cores | besides |
| --- | ---: | --- |
| workers | 15, and what the agents' own work takes | a slot for each live agent: 6,000. A worker has one for each 32 MiB of memory, up to 1,024, unless `--slots` says more. Each takes about 5 process ids |
| stores | 2.7 | 2 GiB of memory each. Disk for three copies of the workspace, and of about 7 MB of history a second |
| gateways | 0.6 | at least two. With over 16 workers, about 20,000 packets a second |
| sequencers | 1.0 | five, each on a disk with quick syncs |

Err on the side of more stores. With too few, workers [admit fewer runs](../docs/tenants.md#shares) at once.
With 40 workers on two cores and three stores on part of one, `commit-path --scale 0.5` fell from 1,343 commits a second with 1,024 agents to 734 with 4,096.
