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

## The rules as built

Sandboxes together get seven eighths of a worker's memory and half of its process ids, and one tenant gets half of those ids.
Tenants share a worker's memory by weight, and any may use what the others leave. A run is expected to need what its tenant's runs on that worker hold now, or lately held at their peaks.
In a burst, each is expected to need at least 256 MiB until it stops growing. A run waits until that fits in 70% of the memory, or 85% for a tenant below its part.
A tenant's only run on a worker is expected to need what its last one did, and tenants above their parts leave that free while it waits. It starts anyway if that is under 32 MiB or over four times what all others claim, if it holds reservations, or after 10 s if it is within its part. By then, [another command line](bugs/small-run-waits-for-a-guess.md) counts as of unknown size.
Tenants that have ended no run there for five minutes start theirs one at a time, unless several such have proved large.
While all of a tenant's runs sleep and have stopped growing, the next may be the small one that they wait for. It gets an [extra turn](../docs/tenants.md#shares) if they leave room within 85%. Above 70%, only the newest does.
If they all wait for messages, the newest starts even beyond 85%, provided that its command line differs from theirs.

A run that is started early like that, and outgrows what was free, has its attempt dropped and counted in `interruptions`, and waits for its turn. That happens once at most, and never to an open branch or a run with `--reserve` or fewer attempts.
Idle sandboxes and the worker's caches shrink before any run is killed.

Runs can still outgrow the worker, if they start small or each takes a fifth of it, and their tenant has ended no large ones there lately. Memory is short once tenants hold eight times what is still free, under that limit or on the machine. The tenant that holds the most for its weight then loses its largest run: `killed`, reason `memory_limit`. Scratch files in memory and what its branches hold in the worker count; file caches do not. A lone tenant can hold about three quarters of the machine.

The worker looks every 10 ms while memory is nearly short, and the kernel keeps a tenant that is over its share from the last sixteenth.
A live sandbox's cached file names count as held, since for scratch files they cannot be dropped.

## Branches' memory

[All branches and sockets of a worker](../docs/limits.md#on-one-worker) share an eighth of its memory, or up to a third to make 1.25 GiB. The first MiB of each is not counted. [Output](bugs/verbose-runs-kill-their-neighbours.md) goes to the disk, and [parsing](bugs/entries-eat-the-worker.md) has memory of its own.
The names that a branch knows count past their first 4 MiB, at 320 bytes more for each. A search's result stays there at about 128 bytes a path.
A typed read or edit waits up to 30 s for room, unless its branch has some of that memory already. On disk, a branch's files take whole blocks of 4 KiB.
