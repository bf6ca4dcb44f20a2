# A cold worker

**The problem.** Offered 1,000 mounted runs a second, a new cluster on 32 cores landed about half of them in its first 25 s. A run lives about 5 s, so its workers must make over 5,000 sandboxes at once.

**Method.** `up --workers 6`, then `bench tidewater --scale 0.25 --duration 25s --agents mount`, on 32 idle virtual EPYC cores with Linux 7.3 and cgroup v1. A rate is the commits of those 25 s, so a cluster that kept up would show about 830 (estimate).
`ps` sampled what blocked threads waited for. Smaller costs are from `perf` of `BenchmarkColdCrowd`, which made 3,000 sandboxes on three cores of a busy machine. Each figure is one trial.

## What limited it

Not CPU: two fifths of the cores were idle.

| build | landed a second | sandboxes after 5 s | threads waited for |
| --- | ---: | ---: | --- |
| 520d2fcf | 483 | 1,769 | the network's lock, whose holder waited for that of sysfs |
| cheaper volumes and forks, and timer slack | 459, 519 | 1,538, 1,950 | the same |
| and four sandboxes made at a time in each worker | 555 | 1,953 | sysfs |
| or one volume mounted at a time | 527 | 1,853 | as in the first row |
| no volumes, as a bound | 775 | 3,296 | the lock of cgroups |

Each loop device and each ext4 adds its own files to sysfs, as does each network's loopback. To mount ext4 the kernel also looks at every other one, under a spinlock: 0.5 ms among 1,500.

## A volume at the first use, exactly

[The first such design](scratch-automount.md) put a FUSE folder *on* `/tmp`. Three kinds of call passed that by, so seccomp held them, and [a signal could fail them](bugs/bind-fails-with-eintr.md).
The only place at which every path stops is the *name* `tmp` in the root. The kernel checks a cached name with its file system first, and then looks for a mount on it.

| option | against it |
| --- | --- |
| the old folder, with `ESTALE` from its check of permissions | that mends `bind`, but not `O_PATH` or `inotify_add_watch` |
| a FUSE root for each sandbox | about 15 more mounts and as many round trips for each, under a lock that the whole machine shares |
| one volume for several sandboxes | a run's limit is no longer hard |
| volumes made while a worker is idle | every idle worker would hold a thousand kernel threads |
| **one shared root that is an overlay, with a FUSE lower layer** | all its sandboxes share the name, so it can never be cached |

Only the last was built. The lower layer, the gate, has just `/tmp` and `$HOME`. It finds the sandbox by the asking thread, mounts a volume there, and then answers. A sandbox that never asks costs nothing more than one without volumes.

**What it costs.** A path into a deferred volume takes a round trip for as long as the command runs: `stat /tmp` took 98 µs in place of 2, on busy cores. The tenant is charged for that.
Any look into those folders is a use, so Python and git get a volume at once. And `mkdir /tmp` holds the shared root's lock while it waits, which delays other sandboxes' looks for uncached names in `/`.
So volumes are deferred only where that is likely to pay:

- The worker has lent 32 already.
- The sandbox is not a check's, and has no proxy.
- The worker has never seen the tenant use one. After a first use, the tenant's gated sandboxes are not used again.

Agents that use temporary files therefore gain only by the changes below. A worker without overlayfs or FUSE logs that, and defers nothing.

## The result

These trials followed each other on another such machine, in this order. The builds have deferred volumes, and make a worker's cgroups one at a time, but lack the last section's change.

| build | landed a second | in the last 15 s | CPU for a run, ms | added wait p50, s | commit p99, ms |
| --- | ---: | ---: | ---: | ---: | ---: |
| **as kept,** the machine's first trial. The host withheld 64 s of CPU | **548** | 714 | 39.9 | 4.3 | 1,340 |
| four sandboxes made at a time in each worker | 765 | 968 | 32.7 | 1.5 | 1,243 |
| no timer slack | 695 | 873 | 33.8 | 1.8 | 1,212 |
| cgroups made all at once | 712 | 885 | 33.0 | 1.7 | 1,379 |
| ten sandboxes at a time | 733 | 899 | 32.8 | 1.5 | 898 |
| **as kept** | **821** | 1,062 | 31.6 | 1.2 | 1,137 |

The first trial failed two windows of fairness, and the others passed the checker. **A cold worker is still slower than a warm one,** and the variants cannot be told from noise.
Making cgroups in turn was kept because 603 sampled threads had waited for the kernel's lock of cgroups, and then 56 did. A bound on makers was not kept, since one tenant's slow sandbox would hold up the others'.
Threads still wait for the network's lock, sysfs and cgroups, which every new sandbox needs. A machine's first trial was also the slowest of its build in both series.

Commit p99 was 356 ms with 520d2fcf, in its one trial, and 0.9 to 1.5 s in every later build, with or without volumes or slack. **The cause was not traced.** Those builds had other changes too. The slowest commits took 9 to 15 s, which suggests parking.

## Beside release 0.5

24290527 and 0.5 took turns, with seeds 8820 to 8822 and `--drain 20s`. The host withheld under 7 s of CPU from each trial.
These rates are the report's, which counts a run that is still thinking when arrivals stop. A cluster that kept up would show about 993, so they cannot be compared with those above.

| | commits a second | commit p99, ms | added wait p50, ms | short windows of 151 |
| --- | --- | --- | --- | --- |
| now | 954, 971, 973 | 499, 261, 388 | 745, 107, 119 | 0, 0, 0 |
| 0.5 | 544, 697, 676 | 768, 29, 448 | 10,766, 6,187, 6,732 | 151, 151, 151 |

An earlier series, at 0a5231bd with seeds 8810 to 8812, had 42 to 206 s withheld, and its rates were not captured. Commit p99 was 1,606, 1,271 and 1,072 ms, and added wait 4.2, 1.7 and 1.5 s, against 26, 8.0 and 7.9 s in 0.5.
Its first trial failed the check, with one tenant at 77% of its share. All three of 0.5's failed, with 27 to 29 tenants short.

## Each change alone

CPU is in ms for a new sandbox, among 3,000.

| change | before | after |
| --- | ---: | ---: |
| a worker goes on from its last loop device. The kernel's search for a free one visits every busy one, and all who ask get the same | 0.96 | 0.11 |
| a volume is formatted in two writes, not six | 0.30 | 0.18 |
| the launcher's heap is withheld from each fork, with `MADV_WIPEONFORK`: the launcher, and init until it has its name | 2.2 | 1.4 |
| a deferred volume, against one made with the first two rows | 3.1 | 0.2 |

Timer slack is back, set through `/proc` so that it [waits for no thread](bugs/hung-disk-stops-the-whole-node.md). Side by side, its prototype saved 5 to 8% of the worker and 7 to 10% of the sequencers.
Our own trial of it overloaded its cores, and showed nothing.

## A mounted run's steady cost

Once warm, a worker of 0.5 took 10 to 20% more CPU than one of 0.4. The [60 to 75%](cost-of-the-fixes-since-0.4.md#all-of-the-fixes) of a short trial was mostly volumes.
The goal was 16 ms of CPU in all processes, and **it is missed**: a cold start costs 32 to 40 ms a run, and a build without volumes kept 27 cores busy at 1,007 runs a second. The profile is as flat as [before](the-mounts-floor.md#tidewater-with-a-mount).
Its one tall row was new: each lookup of a folder opened the asking thread's name in `/proc`, to see whether it is a build tool. That file now stays open for 50 ms.
Side by side at 25 runs a second, the worker's CPU for a run fell from 9.06 ms to 8.53, in one pair. All processes' fell from 32.3 to 31.7.

## Beside release 0.5, below capacity

Six new workers on 32 cores were offered 500 mounted runs a second for 30 s, in turn with 0.5, at b00674a7. `commit-path` followed on a new cluster.

| | CPU that the host withheld, s | CPU a run, ms | added wait p50, ms | commit p99, ms | short windows | `commit-path`, a second |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5 | 475, 53, 2 | 43.5, 33.9, 29.7 | 2,467, 99, 39 | 47, 21, 19 | 16, 2, 0 | 4,187, 17,840, 20,104 |
| now | 351, 9, 44 | 40.7, 29.1, 29.7 | 338, 41, 46 | 1,220, 19, 18 | 3, 0, 0 | 6,342, 16,711, 19,158 |

No other rule was broken. The p99 of over a second appears only when the machine is saturated, where 0.5 had 47 ms and a longer wait before the start. It was [traced later](onsets-and-stored-backlogs.md#the-rest) to commits that are held for shares, on a smaller cluster.

## Wrong guesses

- That cheaper volumes would raise the rate. They took a quarter off a volume's CPU, and the rate stayed.
- That the spinlock around mounts was the wall, since it led the profile on three cores. On 32 it took 0.4%.
- That one read ahead would serve a whole mount. The kernel drops a device's cache as it opens it, and interrupts every CPU to do so.
