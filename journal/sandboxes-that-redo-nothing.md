# Sandboxes that redo nothing

## The problem
A `tidewater` run cost a worker's machine 16 ms, against a floor of 4 to 5, and an 8-core worker with 2,000 sandboxes spun on the kernel's lock for mount namespaces. Every command made a tmpfs, an IPC namespace and two bind mounts, and each new file system costs more the more memory cgroups there are.

## How it was measured
Times are from a quiet 32-core virtual machine: one worker on 8 cores, the other nodes on the rest, `bench tidewater` for about 30 s. The figure is the whole machine's busy time over 10 s, less the other nodes' processes, for each run offered. It includes kernel threads, retries (1.3 attempts a run) and the script's own 2 ms. Runs differ by a tenth. Gains marked * are read off `perf` on a busy machine at 80 to 120 runs a second, which inflates them by about half.

| ms a run at 400 a second, three runs each | eb55a06 | 7848903 |
| --- | --- | --- |
| the worker's machine | 16.4, 15.5, 17.2 | 14.0, 13.7, 14.6 |
| of which init | 2.7, 2.0, 3.2 | 1.1, 1.1, 1.2 |
| the worker's own process, which also stopped polling the leader | 3.7, 3.5, 3.8 | 3.0, 2.9, 3.1 |

With everything below, and other work on the servers, one run for each figure:

| | eb55a06 | 11f3163 | the same with `--agents mount` |
| --- | --- | --- | --- |
| 300 a second: the worker's machine, ms | 16.4, 15.7 | 13.6 | 19.2 |
| with the servers and the benchmark | 24.8, 24.7 | 20.3 | 26.6 |
| 400 a second: the worker's machine | 16.3 | 13.8 | |
| sandboxes, and runs of 10,393 that could not start | 1,756 and 1,252 | 2,309 and 0 | |

## What changed, and what each part gained

| change | gain for each run |
| --- | --- |
| no mount, unmount or IPC namespace unless a command changed the old one | 1.0 ms*, less 0.1 for the probes |
| the program stays in init's session: `setsid` made a scheduling group | 0.19 ms* |
| init wipes the start message instead of giving its page back | 0.13 ms* |
| one message each way instead of five, and no read of `/proc/PID/net/dev` by the worker | 0.3 ms* |
| init gives up the launcher's memory | its private memory fell from about 240 to 28 KiB |
| the kernel counts a group's threads by state (cgroup v1 only) | 0.32 ms* |
| no `encoding/gob` in the binary | 0.2 to 0.5 ms and 40 page faults at each start |

**Scratch space.** *`/tmp` and `$HOME` have since [moved to the disk](an-ordinary-container.md).* Init compares `statfs`, five `statx` and five lists of attributes with those of the new tmpfs. A time of change alone would not do, since older kernels advance it once a tick. Distrusting any scratch space used within a tick of its making would be exact too, but under overload sandboxes pass straight from one command to the next, so every run would pay just when none can afford to. A sandbox with IPC objects left is thrown away, which let `unshare` leave the filter's list of init's calls.

**The workspace's root.** [An earlier entry](one-mount-a-sandbox.md) rejected keeping the root inode, because the worker might forget a name. Now every name that the kernel asks about passes through one function, which notes those in the root and never removes one. Keeping the mount only when untouched was the other choice, and would have helped only the benchmark. Planted bugs that note no name, keep the root's listing, skip the message queues or the socket in a probe, or keep queued connections each fail a test.

A sandbox can pass a descriptor to another of its tenant through `/cache`. One of `/tmp` used to die with its command, but one of `/` did not, so by our reading keeping the tmpfs gives away nothing new. The mount refuses other user namespaces.

## The wall was open files
At 400 and 500 runs a second, every commit stopped near 1,740 sandboxes and aborted runs. We first blamed the pool's trimming for the sandboxes that were being made and destroyed, and made it shrink slowly. The machines allow a process 20,000 open files, and a sandbox took 11 or 12. It now takes 8, and a worker offers no more slots than fit:

- Two cgroup files are opened for each read again.
- Go's poller watches the FUSE device itself. [Keeping it away](serving-the-mount.md) had saved a tenth of a first `grep -r`. That was not measured again.
- Init keeps the seccomp listener until a program needs it.

Beyond 2,080 live runs, raise the limit or run two workers. A flood can still start more than the slots.

## Agents that use their mount
A run makes about 50 FUSE requests, and each of its 31 lookups went to a store. The kernel asks for one name at a time, but the program's system call has the whole path. So the worker reads it from `/proc`, and asks only about its end: what is above a file is a directory. Caching directories across runs was rejected on paper, because nothing cheap proves one still exists at a later version.

| change | gain for each run |
| --- | --- |
| fetching the whole path (d3edc57) | 20 fewer calls to stores, whose CPU fell from 9.4 to 5.2 ms* along with other changes; 0.75 ms* to read the paths |
| no lingering for a command's first 256 requests | the worker took 7.1 and 7.0 ms, against 8.0 and 8.1 |
| waiting 500 µs in `ppoll` before returning to Go's poller (d3edc57, removed) | none: 7.1 and 8.0 ms with it, 7.0 and 8.1 without |

At 300 runs a second and with the servers counted, `mount` then cost 27.6 to 29.1 ms and `process` 18.4 to 21.1. What is left is the requests themselves, and each name must be asked for to be recorded.

`npm ci --offline` of 453 packages and 10,181 files took 4.2 to 4.3 s in a sandbox, 4.3 to 5.4 s on the disk and 4.4 to 5.0 s on a tmpfs. eb55a06 took 4.1 to 5.5 s, so the ratio of two that had been reported was not reproduced. It makes 58,000 requests, of which 14,000 are the kernel looking up again a directory that `mkdir` names.

## fallocate
Seccomp cannot see which file a call names, and a supervisor that looked could be raced with `dup2`. The length cannot be raced, so every call waits for its tenant's pace, whatever the file.

## The binary's start
Median CPU of 150 starts on a busy machine, and page faults:

| | before | after |
| --- | --- | --- |
| a client command, moved from an initialiser to `main` | 12.0 ms, 982 | 14.0 ms, 1,138 |
| a scripted agent, had it shared one package with the stand-in for git | 5.7 ms, 459 | 7.7 ms, 619 |

So `reexec` has one package below it. The order is fragile: within an hour `path/filepath` and twice `encoding/gob` crept in, and a test now names them. The client's raw sockets were not measured apart: the benchmark's own CPU was 0.40 to 0.44 ms a commit before and 0.57 to 0.59 after, with other changes to it.

## What did not help, and what is left
- Waiting in `poll` before reading a reply, so that the agent is not woken when its request is taken: 158 switches a run either way.
- Two processors for the worker saved about 0.4 ms in one run. With four and `mount`, added wait p50 rose from 30 to 93 ms.

The target of a half is missed. The agent is 6.6 ms of the 14, of which 2.6 is its script and the rest Go's start, threads and exit. A second small binary would save 1.3 to 1.5 ms a start, and an interpreter without Go's runtime about twice that. Neither was built: the first needs a file beside the binary, the second a second interpreter, and no user's agent would gain.
