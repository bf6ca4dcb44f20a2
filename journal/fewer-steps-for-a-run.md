# Fewer steps for a sandboxed run

**The problem.** Workers' machines take nine tenths of a cluster's CPU, and [two rounds of tuning](what-a-sandboxed-run-pays-for.md) had left a flat profile.
The worker was a fifth dearer than in 0.3. The goals were half of 0.3's CPU for the four roles, and 0.6 for the machine.

**The result.** The worker is about as dear as in 0.3 again, and a sleeping sandbox costs a quarter of what it did. **Both goals are still missed.**

**Method.** The clusters of a comparison ran `tidewater` at once, with one seed, on three cores of a machine at a load average of 40 to 160. Each had one worker at about 50 runs a second, which is near a worker's part of the target.
A figure is from one window of 12 s. Roles that had not changed differed by up to 5%, so smaller gains rest on counts and on shares of a profile.

## What a run does

These are counts for a landed run of 1.2 attempts, from `perf record` of the tracepoints `raw_syscalls:sys_enter` and `sched:sched_waking`. The floor has one call and one wake-up for each message, and three pipes for a command.

| the worker's | before | after | floor (estimate) |
| --- | ---: | ---: | ---: |
| system calls | 248 | 198 | 70 |
| of those, reads of tenants' CPU time | 35 | 2.5 | |
| of those, polls | 37 | 42 | 14 |
| wake-ups | 36 | 31 | 14 |
| of those, because an agent had read a reply | 3.8 | 0 | 0 |

Half of the wake-ups before were of Go's monitor thread.

## Why each step is so dear

A small Go program decoded some JSON and compiled a regular expression, on one core of that machine. These are medians of 100.

| the time since it last ran | none | 0.2 ms | 2 ms | 20 ms |
| --- | ---: | ---: | ---: | ---: |
| the same work, µs | 7.7 | 13 | 28 | 91 |

At 50 runs a second, each step of a worker last ran 20 ms ago. We infer that its code and data have left the processor's caches by then. That would explain the flat profile, and why fewer wake-ups gain so little.
It also predicts that a busier worker is cheaper. On six quiet cores at 285 runs a second, one trial each:

| workers | their cores | the workers' µs a run | all processes' |
| ---: | --- | ---: | ---: |
| 4 | shared with agents | 3,619 | 12,363 |
| 4 | two of their own | 3,151 | 11,728 |
| 1 | shared | 2,863 | 10,660 |
| 1 | two of its own | 2,420 | 10,285 |

So a machine should run as few workers as its open files allow. Cores of their own were not built: they save 4 to 5% in all, and agents could not use them.

## Kept

| change | gain by itself |
| --- | --- |
| **One epoll instance for sandboxes' pipes and sockets** (`base/poller`). It asks only for input, and needs no waiting goroutine | 3% of the worker, and 38.5 switches in place of 42. A sleeping command has three goroutines fewer |
| **Tenants' CPU time is read only where it has moved.** The top group's total shows what is unaccounted for, which stays under 20 ms. With it, `memory.stat` is not read while memory is plentiful, and the worker's loops wake together | 7% of the worker. By the profiles, about half of that is the CPU time |
| **A sleeper that has had no CPU is not sampled further** | 250 sleeping Python programs took their worker 62 ms a second, in place of 119. An empty worker takes 9 or 10 |
| **Sleepers' samples fall on admission's tick** | and then 39 ms. With 0.3 it was 68 |
| **Empty scratch volumes are counted only when the disk loses room,** or every 10 s | from 10.7% of the worker's profile to 1% |
| **The pool allows for each tenant's own peak** | with 40 tenants and 400 live commands, under 50 of 20,000 commands cost a sandbox, where 454 did. In a cluster, 2.5% of the sandboxes' CPU and none of the worker's |

Sandboxes also expire after eight to ten minutes now, so that those of one burst are not made again together. That was not measured.

**Which calls may be hidden from Go's scheduler.** A hidden call that blocks keeps its processor, and the mount's server may need that one. A pipe can block even with `O_NONBLOCK`, since a writer holds its lock while it faults on a mapped file.
So calls on pipes are never hidden. Reading a socket drops any descriptors that came with the bytes, which can wait for the same lock. Those reads used to be hidden always, and now only until a program calls `sendmsg`. This was reasoned, and not reproduced.

## Tried, and not kept

| trial | commit | gain by itself | why not |
| --- | --- | --- | --- |
| 8 ms of timer slack for Go's monitor thread alone | set from outside | 8% of the worker, 14% of the sequencers, 7% of the stores. With 1 ms: 2, 5 and 6% | a call that waits for the mount's server would stop the worker for up to 16 ms |
| `TCP_QUICKACK` off after each write | eaa7f2c1 | with 18 stores, 2 of a worker's 32 packets a run | the worker was 4% dearer |
| inits do not inherit the binary's mappings | ad3b1a15 | 0.03 ms a run of the kernel's memory monitor (DAMON) | init would crash wherever a compiler loads a constant from memory |
| the agent sends writes without waiting for their replies | a throwaway patch | 4% of the worker, 3% of the sandbox | errors would come late |
| no look at the disk, init, CPU time, memory kills or threads for a command | a throwaway patch | 6% of the worker | it only bounds what moving those into init could gain |

## Against 0.3

042e3824 and 0.3, both built with their profiles, ran the large agent in three pairs of 50 s for each kind.

| ratio to 0.3 | the worker | the four roles | all processes |
| --- | --- | --- | --- |
| `process`, 48 runs a second | 0.98, 0.91, 0.98 | 0.89, 0.87, 0.93 | 0.93, 0.90, 0.95 |
| `mount`, 30 | 0.91, 0.95, 0.94 | 0.93, 0.94, 0.94 | 0.95, 0.97, 0.97 |

In the second `process` pair the sides landed 53 and 46 runs a second, which flatters ours. Three of our six runs failed the check of fairness, at a load average of about 150. The windows that we looked at began in the first 4 s.
The first 15 s of the same seeds passed when they were run again. We did not keep 0.3's verdicts.

## The benchmark's agent

No user gains by this part, but it sizes every trial. Three clusters ran `tidewater` at once on eight quiet cores, at 52 runs a second each. A start was timed alone, as the median of 200 on a busy machine.

| the scripted agent | a start, µs | page faults | switches | sandboxes' µs for a landed run |
| --- | ---: | ---: | ---: | ---: |
| the large binary | 4,264 | 460 | 39 | 8,330 |
| a small one | 2,170 | 193 | 9 | 7,010 |
| with one thread (`cmd/scripted-agent/build.sh`) | 1,245 | 178 | 1 | 5,510 |
| an empty C program, for comparison | 778 | 26 | 1 | |

The last column includes the script's own 2 ms and the sandbox's init. The worker's CPU was the same in all three. An interpreter in C could save only another 0.5 ms a start, so none was written.

With that agent, eight workers at 320 runs a second kept six quiet cores 47% busy. That is 8.9 ms a run, with the kernel's threads: 4.2 for the agent, 3.6 for the workers, and 0.8 for inits and new sandboxes.

## Wrong guesses

- That a poller of our own would save a tenth. The wake-up that it removed had mostly come just before the agent's next request, which now needs one of its own.
- That an earlier count of the worker's CPU covered real agents. They are never light, so they are sampled each second, and that came to over 100 ms for an agent of five minutes.

## What is left

No step that can go is worth over 3% of the worker. Half would take batching the same step of many runs, and at 40 runs a second that adds tens of milliseconds to each step.
