# Second designs for a run's cost

**The problem.** [Four goals for cost](side-by-side.md) were missed, each by one design, and gateways had become a third dearer. Each goal got a second design of another kind.
**All four were missed again.** What was kept is cheaper wake-ups.

**Method.** On a busy machine, runs in turn differ by a fifth. So at low rates the clusters under comparison ran at the same time, on the same seven cores, with one seed. Parts that had not changed then mostly agreed within 3%.
Figures are µs of CPU for a commit, from one run unless several are given.

## Processors follow use again: kept

[We had removed this](runtime-tuning.md), judging by the rate, which is too noisy to show 25 µs. That was the gateways' regression. It is back (07f74ab), and now goes down to one processor, in workers and idle processes too.

| `tidewater --scale 0.015`, sandboxed | gateways | stores | sequencers | worker | commit p50, ms |
| --- | ---: | ---: | ---: | ---: | ---: |
| before | 2,661 | 4,707 | 8,892 | 7,891 | 2.8 |
| the servers are fitted | 1,862 | 3,917 | 8,042 | 7,857 | 2.7 |
| and the worker | 1,821 | 3,787 | 8,243 | 5,902 | 2.8 |

| `commit-path` on 16 quiet cores, three runs | gateways |
| --- | --- |
| neither | 87, 88, 109 |
| eb55a06's headroom for the collector: not kept | 87, 95, 102 |
| fitted processors | 60, 72, 77 |

`GOGC=250`, rests of 0.3 ms between batches, and planning for 30% or 80% use could not be told from noise.

**What it costs.** `run -- true` took 19.8 ms against 21.0, and reading 5,000 files on an idle worker 730 against 712. With `--agents mount` on nearly full cores, the worker's CPU fell by 10 and 17%,
but added wait p50 rose from 56 and 91 ms to 75 and 108. A worker that runs inline scripts keeps all its processors, since they burn CPU on them.

Two small changes went with it. A FUSE reply no longer wakes Go's monitor thread, which saved the worker 3 and 5%. An agent's reply leaves in one write, not in parts of 4 KiB, which was not measured alone.

## More stores: a mirror at a gateway

Workers sent each lookup to one gateway. It kept files in memory, followed the leader's changed keys, and asked the stores only for the rest (487f546, reverted). The trial had no bound on memory, which flatters it.
This is 200 inline runs a second on 100,000 files, with 3 and 24 stores at the same time.

| | stores, with 3 | with 24 | ratio | all roles, with 3 | with 24 |
| --- | ---: | ---: | ---: | ---: | ---: |
| before | 1,962 | 5,186 | 2.6 | 12,427 | 16,740 |
| fitted processors | 1,508 | 3,984 | 2.6 | 10,478 | 13,962 |
| and a cache at the gateway | 1,615 | 3,664 | 2.3 | 11,764 | 14,359 |
| and the whole workspace loaded into it | 1,453 | 3,110 | 2.1 | 11,225 | 13,489 |

Even the whole workspace leaves the ratio at 2.1, against a goal of 1.25, and saves 3% of all roles' CPU with 24 stores while costing 7% with 3. Listings, late reads, receipts and changed files still go to the stores.
Each store also has costs of its own: it pulls the log 20 times a second, and its first scrub falls in the measured time and takes up to 2% of a core.

Not built: sending the keys of the last 50 ms with each fork, so that other names could be read without a pull. It helps only stores that are nearly idle, and a mistake in it would be a wrong read.

## `commit-path`: cores for each node

Each node was pinned to its own one to three of the 16 cores, so that its threads neither move nor meet another role's. Beside it, on the other 16, ran an unpinned cluster with `GOGC=300`.

| | commits/s | CPU |
| --- | --- | --- |
| pinned | 14,103, 14,903, 16,047 | 797, 699, 696 |
| not | 15,120, 13,883, 15,906 | 798, 835, 778 |

That saves up to a sixth of the CPU and adds no rate. Three times PostgreSQL needs a third less. A third worker and 1,536 agents gave 7 to 15% more commits, with more conflicts and a higher p99.

## Sandboxes and the mount: one core for a worker and its agents

Waking a thread on another core is the largest single cost in the profile of a mounted run. So a worker and all its sandboxes were pinned to one core, as if each core had a worker. These are at 32 runs a second.

| | `process`: agents | worker | `mount`: agents | worker | `mount` against `process` | added wait p50 with `mount`, ms |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| seven cores | 9,352 | 8,272 | 13,259 | 16,694 | 1.70 | 56 |
| one | 8,360 | 7,803 | 11,831 | 15,102 | 1.67 | 308 |

It saves a tenth of both, so the ratio stays, and no agent could use a second core. It was not kept.

We also had the mount's server linger only when another request is certain: between the names of a path, and before a planned push (eaaa3a2, reverted). The worker took 14,704 and 11,799 against 13,384 and 11,010,
and agents saved 1 to 2%. A run makes about 45 requests: 25 lookups, 11 for attributes that stand in for reads, and the rest to list and write. Each lookup is the record of a read.
