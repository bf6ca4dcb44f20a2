# Pooled sandboxes, not a fresh one for each run

This entry describes an init that was a Go program. [one-thread-init.md](one-thread-init.md) replaced it, and has the later figures.

## The problem
A worker may spend 10 ms of CPU on a scripted run and 3 MB on an idle agent, and nothing may pass between runs. [The research](research.md) favoured a fresh sandbox, at 16 ms with a tiny init. Ours is the whole `branchyard` binary, so that figure could only get worse.

## How it was measured
A local cluster with one worker, which was started inside a `cpuacct` and a `memory` group, so the figures cover the worker, the launcher, the inits and the agents. Scripted runs are `bench commit-path --agents process`. Idle agents are `bench hot-files --think 12s`.

The machine (32 virtual cores, Linux 7.3, cgroup v1) was never idle: its load average was 100 to 140. The cluster had CPU priority, but a minimal Go program still took 2.9 to 3.9 ms to start, against 1.8 ms in the research. Trust the ratios more than the times. Nothing here was repeated on a quiet machine.

## Fresh or pooled
Both are in d2ee40d, where `Options.Fresh` selects the loser.

| | fresh | pooled |
| --- | ---: | ---: |
| `true`, through the package alone (`BenchmarkTrue`, load average under 10) | 16.8 ms | 2.9 ms |
| `run -- true`, p50 of 100, of which 14 ms is starting the command line | 54.0 ms | 34.7 ms |
| the worker's CPU for that | 25.9 ms | 8.8 ms |
| the worker's CPU for a scripted run, 4 at a time | 36.3 ms | 16.8 ms |

Pooling halves the cost, so it won. Its risk is leakage, which is met in four ways:

- A sandbox serves one tenant only.
- Every command gets a new tmpfs, IPC namespace, socket and FUSE mount. Init makes them after the last command has been answered.
- Sockets in `TIME_WAIT` outlive their processes. Instead of cleaning a network namespace, init exits if its loopback ever carried a byte.
- Init exits after 64 commands, and is killed after any error or out-of-memory kill.

A tenant that uses the proxy therefore pays for a fresh sandbox on each run, which is little beside a call to a model.

## The binary's start-up
Starting the binary as a scripted agent, with `GOMAXPROCS=1`, mean of 200:

| dispatched from | CPU | private memory |
| --- | ---: | ---: |
| the first line of `main` | 12.7 ms | 2.90 MB |
| the `init` of a package with few imports | 7.1 to 8.0 ms | 1.33 MB |
| the same, with `math/big` gone from package `agent` | 6.1 to 6.6 ms | 0.95 MB |
| the floor: exit from the earliest possible `init` | 5.2 ms | 0.72 MB |
| a separate small binary | 2.9 to 3.9 ms | 0.50 MB |

Go initialises ready packages in order of import path, so one late name such as `math/big` lets all of protobuf go first. A second binary would be cheaper, but the product is one file.

## Where it stands

| | with cgo | `CGO_ENABLED=0` | target |
| --- | ---: | ---: | ---: |
| CPU for a scripted run, 24 at a time | 14.8 ms | 12.8 ms | 10 ms |
| of which the worker's own process | 3.6 ms | 3.4 ms | |
| an idle agent, of 593: private and kernel memory | 3.26 MB | 2.88 MB | 3 MB |

About half of the CPU is the agent itself, mostly its start.

`TestCost` in `e2e` repeats the CPU figure, new sandboxes included. With a load average of 130 to 285 it gave 10.4, 11.7 and 12.8 ms for the file that the linker wrote, and 10.0, 11.0 and 11.1 ms for a `cp` of that file. The copy starts about 2 ms sooner, probably because the kernel caches it in larger pages: mapping the file's pages is a ninth of the original's start. A worker could copy its own binary, but that would fail on a `noexec` folder, so it does not.

The same start is what keeps `run -- true` over 20 ms from the command line. Through package `client` it takes 11 to 15 ms, and `branchyard --version` alone 17 to 22 ms, on that busy machine. No initialiser stands out now that patterns are compiled lazily, and neither `GOGC=off` nor `GOMAXPROCS=1` made a clear difference. A plain `go build` cannot be made static without needing a static libc wherever it is built, so the install instructions set `CGO_ENABLED=0`.

## What went wrong
- The first `TestCost` said 8.4 ms. It summed the live processes at the end, and an init's time vanishes when it exits.
- The first version let programs inherit descriptors that the worker had itself inherited from its shell. A test that lists `/proc/self/fd` found it.
- Signal 0 succeeds on a zombie, so a dead init looked alive. The pool now polls the pidfd.
- Planted bugs: allowing every system call, sharing the IPC namespace and keeping a used network each fail a test.

The tests of the sandbox, the mount and the cgroups also pass on Debian's Linux 6.1 with cgroup v2, under QEMU. The `go build` case was skipped there, and arm64 was never run.

## What a sandbox holds

| | |
| --- | --- |
| process ids | one for its init, which `ps` shows as `branchyard-launcher` or `branchyard-init`, one for a thread of the kernel's if it has a volume, and one for each of the program's threads |
| open files | 9 of the worker's, or 6 while it is idle. A worker lowers `--slots` to about an eleventh of its limit on open files, and logs that |
| reuse | a sandbox serves one tenant, one command after another, for up to ten minutes. One is not kept if its network was used, if a program called `sendmsg` or `fallocate` (or the worker cannot tell, as under WSL), if a message queue, semaphore or System V segment is left in it, or if over 4,096 names were looked up in the workspace's top folder. Its scratch space is made again only after a command has changed it |
| the mount | a sandbox keeps one FUSE file system, whose root is emptied for each command. Committed files that a command has read stay in the kernel's cache for later ones, up to 32,768 files and 1 GiB. Each command's reads are still recorded. `mount` shows `/workspace` twice |
| scratch space | a loop device, from the start or [from the first use](cold-workers.md) of `/tmp` or `$HOME`. It passes to a later sandbox. The kernel logs each mount of a new one, and `mount` shows `/tmp` twice |
| the pool | a worker keeps up to 256 idle sandboxes, or enough for one and a half times its recent peak, and up to three times with many tenants. That allowance halves in about 17 s |
| memory | once it has made a sandbox, a worker holds a copy of the binary in memory, about 50 MB |
| system files | one that is replaced on the machine, such as the linker's cache, may stay as it was in sandboxes for ten minutes |

The kernel keeps a record of every mounted file system in every memory cgroup, so its own memory and the time to make a sandbox grow faster than the number on one machine. 5,800 sandboxes took 1.7 GB for those records. [performance.md](../docs/performance.md#one-run) has the cost of a run.

A program's timers may fire 250 µs late, unless it changes that with `PR_SET_TIMERSLACK`.

## Kernels that were tried

| Linux | cgroups | what ran |
| --- | --- | --- |
| 7.3, amd64 | v1 | every test, and every measurement in these pages |
| Debian's 6.1 and 6.12, amd64, under QEMU | v2 | the tests of sandboxes, cgroups and the mount, as root and as an ordinary user; a cluster under the systemd units, with weights and floods of memory. On 6.1 also the README's commands |
| Debian's 6.1, amd64, under QEMU | v1 | the tests of sandboxes and cgroups, as root |
| Debian's 6.1, arm64, under QEMU | v2 | the tests of sandboxes, cgroups and the mount, and the README's commands, as root |
| Debian's 5.10, amd64, under QEMU | v2 | `doctor` and `run`, which say that it is too old |

The emulated machines were too slow to keep the bound on fair shares under either version of cgroups.
Where a kernel cannot forget a missing name, every look at one reaches the worker, and every typed change pauses the sandbox.
The Dockerfile and the manifests' commands ran under Docker with cgroup v2, on the host's network and with a stand-in for the base image.
