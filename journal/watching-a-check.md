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
| scratch space, its files, and the disk under `/cache` | [the kernel leaves a mark](#the-kernel-marks-refusals-of-room). Without BPF the filter stops each write, and each call that makes a name, and the tracer reads its result. After a short write or `SIGBUS` it looks at the room. Every call is watched once [more is mapped](bugs/full-scratch-is-met-by-any-call.md) than there is room for |
| terminals | every call is watched once half are open |
| `fallocate` | the worker refuses a large one itself. After one that would leave under 128 MiB, every call is watched |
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

## Room is no longer polled

At first the room was polled faster than it could be filled, and a late poll was made up for before a deletion or an exit. [That missed](bugs/stalled-worker-misses-full-scratch.md) every other way of freeing room.

| option | result |
| --- | --- |
| Stop before every call that frees room | Not built. That is `close`, `munmap`, `mmap`, `dup2` and `exec`, and a neighbour can still free the disk under `/cache` |
| Hold each deleted file until the next look | Not built. The tracer would have to resolve a program's paths, and learn when it has let go |
| Repeat a check whose poll was late, and watch every call then | Not built. On a busy machine most polls are late, and no counter covers both writes and mappings |
| Count failed calls with a tracepoint | Not built. It needs no stops and no `ptrace`, but only root may use it |
| **Read the result of each call that takes room** | Chosen. A stalled worker stalls the check |

It costs about 20 µs for a write to a pipe, a socket or the mount, which stops once, and 60 µs for one to a file. These are CPU seconds of the check and its worker, on 3 cores under a load of about 150.

| check | polled | two stops for each write | one stop where that will do |
| --- | --- | --- | --- |
| a cold `go test` of one package | 31.5 + 2.2, 29.2 + 2.3, 29.6 + 1.8, 33.7 + 2.4 | 29.5 + 2.8, 33.9 + 3.7, 31.3 + 3.4 | 31.5 + 3.7 |
| 2,000 commits of SQLite | 1.6 + 0.8, 1.7 + 0.9 | 2.2 + 2.5 | 1.9 + 2.4 |
| making and deleting 10,000 files | 1.3 + 1.0, 1.3 + 1.1 | 1.4 + 1.2 | 1.0 + 0.9 |
| one write of `dd bs=1` to `/dev/null`, in µs | 1 | 63 | 26 |

So a Go check pays about 4% more, and one that makes many small writes pays much more.

A tester ran whole checks in turn with release 0.5, twice, on 3 cores under a load of 100 to 260. These are CPU seconds of the check and its worker.

| check | 0.5 | now | wall time, 0.5 and now |
| --- | --- | --- | --- |
| `gcc -O2` of 30 small files | 1.1 + 0.05, 1.3 + 0.05 | 1.2 + 0.17, 1.3 + 0.18 | 1.2 and 1.3; 1.3 and 1.4 |
| `npm ci` of a local archive with 2,413 names | 2.3 + 0.08, 2.9 + 0.08 | 4.1 + 1.9, 4.5 + 2.1 | 2.0 and 5.3; 2.8 and 6.0 |
| 100,000 writes of 10 bytes to a file | 0.14 + 0.04, 0.12 + 0.05 | 4.2 + 7.3, 4.5 + 6.9 | 0.14 and 15.6; 0.12 and 14.5 |
| the same to a pipe | 0.16 + 0.02, 0.18 + 0.01 | 5.0 + 6.3, 4.9 + 6.1 | 0.10 and 10.7; 0.10 and 10.3 |

That is dear, and no cheaper sound way was found without root. None of these was built.

| option | why not |
| --- | --- |
| let small writes through | Any write can be the one that is refused, and a filter cannot count |
| skip the second stop while there is ample room | It would save half at most. A neighbour or a mapping can take the room before the write is made |
| give the file systems slack, and kill a check that uses it | A stalled worker lets it reach the end of the slack, and the disk under `/cache` has none |
| poll, and repeat the check with every write watched if it used enough CPU between two looks to fill the room | The most promising, since CPU time bounds writes and mappings alike. It needs a second filter and a new reason to repeat a check, and misses a disk that a neighbour fills for a moment |

## The kernel marks refusals of room

Soundness needs only that a refusal leaves a mark that stays. It need not be seen when it happens.

| option | result |
| --- | --- |
| A file system larger than the limit, over a bound that is fatal or counted | Reasoned, not built. The memory cgroup would serve for tmpfs, and the image's errors for a volume. `/cache` has nothing under it, nor has a worker without cgroups, and a check could pass the limit that the manual states |
| Quota warnings | Not built. This kernel's tmpfs has no quotas, and they do not see a full disk |
| A counting tracepoint for each task, filtered on `ENOSPC` | Reasoned, not built. It would cost other processes less, but its filter sees only the result. It misses a short write, and cannot tell `/dev/full` from a file |
| Bound what was written between two looks by `wchar` and `syscw`, and repeat the check with every call watched if that could fill the room | Reasoned, not built. It needs no root. But a byte can take a page, so 40,000 small writes could fill 160 MiB, and a late look would repeat just the checks that are dearest to watch. It misses a neighbour that fills the disk under `/cache` |
| Stop a thread after some CPU time, with a timer's signal | Reasoned, not built. `RLIMIT_CPU` counts whole seconds, in which gigabytes are written, and the threads' allowances must add up to less than the room |
| Let writes to pipes and the mount through | Not possible: a filter sees a descriptor's number, and not what it leads to |
| BPF sends a signal, so that the tracer judges the call | Reasoned, not built. The kernel may defer that signal until the call's registers are gone |
| **BPF on `sys_exit` judges the call, and sets a mark** | Chosen, where the worker may load it (`sandbox/noroom`) |

The kernel loads such a program only if it declares a licence that is compatible with the GPL. So those few instructions, which are the project's own, declare "Dual MIT/GPL". The Go code stays under Apache 2.0.

The program marks the caller's PID namespace if a write, a sync or a call that makes a name had no room, or if a write to a regular file ended short.
It leaves out the mount, a thread that is being killed, and a file that has reached its program's own `ulimit -f`. The rare calls that end short for other reasons, such as `sendfile`, still stop.
So there are two mechanisms. No sound and cheap one was found for a worker that is not root, and there each write stops as before.

Mappings leaned on the stops: the room was compared with what is mapped after each write. Now every call is watched while a file with a hole is mapped for writing, since no other mapping needs room.
So `ftruncate` and `MADV_REMOVE` stop, which they did not.
It was guessed that ordinary checks map no holes. But every `go` command maps its sparse file of counters, so a Go check had every call watched, its worker took 70% of a core, and a fault case of 120 s timed out at 600.
The tracer now gives a file of up to 256 KiB its room as it is mapped. A larger sparse one, such as LMDB's with `MDB_WRITEMAP`, still has every call watched, which is slower than when only writes were.

These are seconds from `run` to its receipt, on 3 cores under a load of 130 to 370, and in brackets the worker's CPU. A check of `true` took 0.05 to 1.1 s, so the small figures are mostly noise.

| check | 0.5 | traced | marked |
| --- | --- | --- | --- |
| `npm ci` of a local archive with 2,407 names | 3.3, 2.7, 2.9 (0.07) | 5.8 (1.9) | 3.0, 2.8, 2.3 (0.07) |
| 100,000 writes of 10 bytes to `/tmp` | 1.1, 1.4, 0.40 (0.14) | 9.7 (4.9) | 0.23, 0.65, 0.22 (0.11) |
| the same to `/dev/shm` | 0.54, 0.95, 0.12 (0.02) | 12.8 (6.2) | 0.18, 0.61, 0.23 (0.01) |
| the same to a pipe | 0.53, 0.32, 0.58 (0.02) | 9.7 (5.8) | 0.14, 0.37, 0.23 (0.02) |

It costs something elsewhere.

- While the program is attached, every call on the machine takes the kernel's slow way out. Outside any sandbox, `getppid` went from 161-190 ns to 302-344 ns when the program read registers through a helper. Reading them directly gave 154-173 ns against 278-323 ns, so most of it is the tracepoint's. Each further worker on the machine adds its own program.
- A worker's first check spends 70 ms of CPU on loading it, and the binary is 1.8 MB larger.
- At first it was detached after the last check. Attaching takes 0.7 ms, but 130 to 170 ms straight after a detach, when the kernel waits for a grace period. One first check, under a load of 370, took 13.6 s, which is guessed to be that. So it now lingers for 30 s.

## What is left

- A kernel may skip the program on a CPU where it was preempted. It counts that, so the checks then running fail, and the worker traces later ones. No skip was seen, on a kernel that does not preempt.
- A write to a file that ends short because its buffer does counts as refused, where the kernel marks.
- [Five ways to a hole](bugs/mapped-hole-is-missed.md) were missed, and no longer are. One still is if the file system copies on write, if blocks reserved past a file's end make up for it, or if another thread uses it before the tracer has heard the alert. That matters only if the kernel then fills the mapping and finds no room, and no write was refused. Nobody has shown it.
- A check that has asked for a descriptor of 8,192 or more is slow throughout. A `dd` of 300,000 single bytes then took 20 s, against 0.6.
- A short write and `SIGBUS` give no error, so the room is looked at while that thread is stopped. Another thread could free it first, and so could one fill it between the look and a `fallocate`. Nobody has shown either.
- A traced thread is [woken by a signal that it ignores](bugs/check-is-woken-by-an-ignored-signal.md), so `epoll_wait` may give `EINTR`, as under `strace`.
- A worker that may not trace cannot start a check. Passing unwatched would be the fault again.
