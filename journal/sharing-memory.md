# Sharing a worker's memory among tenants

**Problem.** Sandboxes had a limit each, and one for all together. At the second the kernel kills the largest process, and
scratch files count for nothing in that choice. With a worker in a group of 2 GiB, and one tenant keeping 24 runs of 150 MiB going
for 15 s, another tenant's runs of 300 MiB were killed 10 times out of 10. The worker also sized its caches by the machine, whatever its container allowed.

| option | why not |
| --- | --- |
| A fixed limit for each tenant that is present | The only one with no race. But a tenant that runs `true` would halve another's memory, and with 40 present on 32 GiB, no build over 700 MiB could run |
| Steer the kernel with `oom_score_adj` | Killing a process frees no scratch file until its sandbox is unmounted, so the kernel goes on to the next |
| Evict above a fixed total | Workers share machines with their own heaps, stores and each other. A worker with one small tenant would evict it for its neighbour's greed |
| **Evict once tenants hold eight times what is free** | Chosen. The worker that holds the most is short first, with no agreement among workers |

Only the last was built. Since a program can take memory faster than the worker looks, a tenant over its share also has a
limit in the kernel, and the limit on all sandboxes makes programs wait instead of killing one.

| the same load, 4 cores, once each | the other tenant's runs | the greedy tenants' |
| --- | --- | --- |
| before | 0 of 10 landed | 25 of 94 |
| one greedy tenant | 35 of 35 | 15 of 155 |
| three | 25 of 25 | 11 of 225 |

A tenant that asks for twice the worker's memory lands fewer runs than before, since the other's now live, and its own largest is the one nearest its end.
Starting fewer of its runs would serve it better, and is not built.

**`oom_score_adj`.** Only a process with `CAP_SYS_RESOURCE` on the host can set a floor under it, and containers drop that. So
the sandbox's `/proc` is read-only instead.

**Cgroup v2** was first tested with plain files in place of the kernel's, which hid two faults. [contract-audit](contract-audit.md#on-a-real-cgroup-v2) has them.
