# Following a container's limits

## The problem

Trials under systemd and Docker, with cgroup v2, showed four faults.

- A worker read `memory.max` only at its start. After it was lowered, the kernel chose whom to kill.
- It ignored `memory.high`, past which the kernel stalls the worker too.
- Under a quota of one core in four, a tenant with one thread that was owed 75% got 26% beside one with eight threads.
- Beside a shell in a container it could make no groups, and only its log said so.

## Memory

The worker reads both limits twice a second. A lower limit on all sandboxes is set as a tenant's already was: they are stalled first,
and the hard limit follows once evictions have made them fit. With a run that fills `/dev/shm`, only that run was killed,
both under `MemoryHigh=700M` and after a change from 2 GiB to 700 MiB.

The collector's target follows the limit, as do the file cache, the branches' pool and the number of sandboxes.

## CPU

The kernel applies weights only among threads that wait for one core. So each tenant gets its own `cpu.max`, by weighted max-min fairness
over what it used in the last half second. What the worker itself spends is taken off first, or the outer quota would still run out.

| design | share of the tenant that is owed 75% |
| --- | --- |
| weights alone | 26% |
| quotas, lifted whenever all demands fit | 48%, and 59% in a run that was traced |
| quotas, kept while two tenants use CPU | 63% |
| a cpuset in place of the outer quota, for comparison | 74% and 75% |

Each figure is one run, under QEMU on a crowded host, so the difference between the middle rows may be noise.
The trace is the reason for the choice. It showed no quotas in seven samples of ten: a capped tenant uses little, so its demand seemed to fit.
The emulated worker spent about 40% of the quota itself.

### Demand

A trace on real cores under version 1 showed why 63% was still short. A tenant that the outer quota starves uses little, so it seemed to want little, and regained only a quarter in each round.
Demand is now at least the tenant's runnable threads, averaged over rounds. The first guess had been another: that a tenant with many threads overruns its quota, which the kernel forgets at each write.

| design | v1, a quota of one core | v1, half a core | v2 under QEMU |
| --- | ---: | ---: | ---: |
| weights alone | 12% | | 26% |
| demand by use, and overruns repaid | 53% | 55% | |
| demand by threads, and overruns repaid | 74% | 74% | 74% |
| **demand by threads** | 76% | 77% | 74% |

Each is one run of 10 to 20 s, on eight quiet cores. Repaying gained nothing, so it was removed. Commit f414a4e5 has it.

Version 1 refuses a quota above its parent's, so such a tenant gets none. It also refuses to lower the parent's below a tenant's.
Where it counts usage in another hierarchy, the worker's own CPU stands for all that is not the tenants'.

Having the worker make a cpuset was not tried. It cannot express half a core, and workers on one machine would choose the same cores.

## A shell beside the worker

A version 2 group that holds processes cannot give controllers to its children. At the root of a cgroup namespace those processes are
the container's own, so the worker moves them into its leaf, under the same limits. Elsewhere they may be a login session's, and are left alone.
A worker that still gets no groups says so in `status`.
