# How a worker sees that a check met a limit

## The problem

A gate such as `! grep` passes on what it could not read, so a check that was refused something must fail. The mount and the socket report their own refusals. The kernel keeps no count of most of its own, and each had been patched by itself. Four ways to pass were known:

- a process used up its descriptors, and never touched the last one;
- a fork failed on a worker with no cgroups;
- a fork failed for the tenant's or the worker's limit. From Linux 6.11, cgroup v2 counts that where the limit is, and not where the fork was (`pids_event` in `kernel/cgroup/pids.c`);
- scratch space was full for a while.

## Options

| option | result |
| --- | --- |
| Read the counters of the groups above | Reasoned, not built. It fails an innocent check for its neighbour's fork, and does nothing without cgroups or for descriptors |
| Hold forks and exits with seccomp's listener | Reasoned, not built. A signal interrupts a held call, and neither a shell's `fork` nor `_exit` expects `EINTR`. A process that is killed makes no call |
| Look at `/proc` now and then | Not built. A process can fill its table and exit between two looks |
| Count tasks under a raised rlimit | Not built. It sees the sandbox's own limit, and not the tenant's or the machine's |
| Trace every call | Exact, but `/bin/true` took 3.6 and 4.0 ms, against 1.5 and 1.2 with the next option |
| **Trace the few calls that matter, and every call only near a limit** | Chosen |

## What was built

One thread of the worker traces a check's sandbox (`sandbox/limitwatch`). Agents are not traced.

| limit | how it is seen |
| --- | --- |
| processes and threads, at any level | the filter stops each fork, and the tracer reads its result |
| inotify, IPC objects, timers | likewise |
| memory without cgroups | likewise, for writable mappings |
| open files | the rlimit is one above a power of two, so a thread's `FDSize` passes that only if it took the last descriptor. It is read at each exit. A program that picks a high number spoils that, and every call is then watched |
| scratch space, its files, and the disk under `/cache` | the room is polled faster than it can be filled, and a late poll is made up for before a deletion or an exit. Under 128 MiB every call is watched, and so is `SIGBUS` |
| terminals | every call is watched once half are open |
| `fallocate` | the worker refuses it itself |
| file size, paths, written bytes, links, messages, the read quota | the mount and the socket report them |
| memory with cgroups, time, a cache far past its bound | the run is killed |
| output, connections | the program waits or its log is cut. It is refused nothing |

A thread has one tracer, so the watch also pauses its sandbox, in place of `freeze`. This replaced the held descriptor calls, and the reading of `pids.events`.

## What it costs

These were measured on 3 cores of a machine with a load of over 100, alternately.

| | not watched | watched |
| --- | --- | --- |
| `sh` starting `/bin/true` (`BenchmarkWatching`) | 826, 814 µs | 1,163, 1,160 µs |
| a cold `go test` of four packages, 1,550 tasks: its own CPU | 28.7, 30.9, 30.6 s | 31.0, 29.2, 31.9 s |
| the worker's CPU meanwhile | 0.06, 0.21, 0.14 s | 1.5, 1.2, 1.3 s |
| its wall time | 18.9, 13.0, 13.5 s | 38.8, 12.2, 14.8 s |

So it is about 4% of that check's CPU. The wall times are mostly the machine's noise, and the 38.8 s was not explained.
There were 11,600 stops: five for each task, and 3,200 for Go's preemption signals, which had been guessed to be most of them. The tracer's thread took 0.6 s, which the tenant is charged.
The rest did not show in a profile, and is guessed to be the Go runtime's monitor, which an idle process wakes for each wait.

A tester later added a stop before each deletion, and ran whole checks in turns with release 0.5. A cold `go test` took 25.0 and 20.7 s, against 24.0 and 23.5.
Making and deleting 20,000 files took 2.1 and 2.6 s, against 1.5 and 1.2.

## What is left

- A check whose scratch space or `/dev/shm` is under 128 MiB is slow throughout, and so is one that has asked for a descriptor of 8,192 or more. A `dd` of 300,000 single bytes then took 20 s, against 0.6.
- If the worker stalls while a check writes its last 128 MiB and closes that file, which has no name, [the refusal is missed](bugs/stalled-worker-misses-full-scratch.md).
- A traced thread is [woken by a signal that it ignores](bugs/check-is-woken-by-an-ignored-signal.md), so `epoll_wait` may give `EINTR`, as under `strace`.
- A worker that may not trace cannot start a check. Passing unwatched would be the fault again.
