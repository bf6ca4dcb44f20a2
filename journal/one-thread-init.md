# An init with one thread, and a pool that makes few sandboxes

## The problem
A short scripted run cost a worker 9.9 ms of CPU, but one of `tidewater` cost 23 to 44 ms, and each live agent took about 12 process ids. Offered 400 runs a second, a 32-core machine landed 205 to 291.

## What the profile said
`perf record -a` on five cores, during `bench tidewater --scale 0.02` with one worker. Milliseconds of CPU for each attempt, one run each:

| | Go init | one thread (3cd0789) | at 951b868 |
| --- | ---: | ---: | ---: |
| the agent, with its script's 2 ms | 8.3 | 6.1 | 5.6 |
| init and the launcher | 7.4 | 2.4 | 2.1 |
| the worker's own process | 5.2 | 4.5 | 4.5 |
| the kernel's workers | 0.6 | 0.3 | 0.4 |
| added wait, p50, in ms | 763 | 27 | 20 |

The pool held 128 sandboxes for 40 tenants, so many runs needed a new one, which meant starting a Go program and building a root. Two calls also cost more the busier the machine was, while holding the lock that every fork needs: `pivot_root` visits every thread, and `kill(-1)` every process.

## The options

| | process ids for an init | why not |
| --- | ---: | --- |
| a larger pool, and a leaner Go init | 3 at best | Go always starts a monitor and one more thread. Each new sandbox would still start a runtime and call `pivot_root` |
| no init: the program is process 1 | 0 | Process 1 ignores signals that it does not handle, and must reap orphans. Ordinary programs expect neither |
| a second, small binary | 1 if it is not Go | The product is one file that `go install` builds |
| a fork of the launcher that runs only system calls | 1 | chosen |

Only the last was built. Ordinary Go code writes lists of system calls, and a loop with no runtime makes them. The launcher builds the root once, and a sandbox copies that mount namespace. It cost two things:

- Init shares its seccomp filter with its programs, since compiling one takes 0.3 ms. Its three privileged calls carry a password.
- The kernel lets a user namespace mount `/proc` only if it has one already, so each sandbox's covers the launcher's.

An idle agent went from 3.24 MB to 1.94 MB, and is 2.25 MB in a build with cgo: the growth of a memory cgroup around the worker, kernel memory included, for 394 agents.

## The binary in huge pages
Mapping a 52 MB file was half of a scripted agent's start. The median CPU of 300 starts:

| the binary is | a scripted agent | `--version` |
| --- | ---: | ---: |
| as the linker wrote it | 4.5 ms | 9.6 ms |
| a `cp` of that | 2.6 ms | 8.6 ms |
| in a tmpfs with huge pages | 1.9 ms | 7.5 ms |
| an empty Go program, for comparison | 1.8 ms | |

So the launcher makes that copy for its sandboxes, at 52 MB for each worker.

The command line got no such gain. Its 8 ms are page faults and the initialisers of 200 packages, of which the largest is 0.8 ms. Faulting the heap in with one `madvise`, in small or huge pages, and mapping the text ahead each made it 1 to 3 ms slower. Running client commands before the servers' packages are initialised would save about 2 ms, and split the command line in two. That was [done later](starting-the-command-line.md).

## A wrong guess: cheap sandboxes would be enough
With the new init, 600 runs a second still collapsed to 298, on a half-idle machine with 5,900 inits and 1,200 agents. Every run that found no idle sandbox made its own. They queued on the kernel's locks for networks, cgroups and shrinkers, while used sandboxes came back to nobody. And each one made the next dearer, since every memory cgroup has a record for every file system.

Now a waiting command takes whichever comes first, few are made at once, and none is made for a command that will get one that is being cleaned. A sandbox also has five file systems instead of seven, and an init keeps 240 KiB instead of 560, because the launcher writes less between forks.

Six workers on 32 quiet cores, `bench tidewater --seed 4217` for 20 to 35 s, one run each. The rate counts the runs that landed before a short drain:

| commit | offered/s | landed/s | added wait p50 | CPU for a commit: sandbox, worker | the checker |
| --- | ---: | ---: | ---: | ---: | --- |
| 3db32ff, the Go init | 400 | 205 | 16 s | 28.7, 15.2 ms | failed |
| 3cd0789 | 600 | 298 | 16 s | 12.3, 14.7 ms | failed |
| 192a7c0, fewer file systems | 520 | 230 | most never landed | 13.6, 17.6 ms | failed |
| a37cdb1, few made at once | 400 | 390, keeping up | 25 ms | 8.9, 9.5 ms | passed |
| 0617375, the same | 520 | 475, keeping up | 29 ms | 9.9, 8.8 ms | passed |
| a37cdb1, with fewer threads in the workers | 400 | 390, keeping up | 21 ms | 8.4, 7.8 ms | passed |
| the same | 880 | 568 | 7.2 s | 9.8, 9.4 ms | failed |
| e689d6e, none made while one is cleaned | 800 | 569 | 5.7 s | 9.8, 9.1 ms | failed |

Other changes to admission and the commit path lie between those commits. The reasons of the failed checks were not kept. The workers' threads were fitted to their load only for those two runs: inline scripts share them, and fairness was not judged that way.

## What is left
One machine now stops between 520 and 800 runs a second, short of its CPU. At 800, 195 of 240 sampled waits were for one lock in the kernel's power management, taken to remove the device that each FUSE mount registers. Only reusing a mount would avoid it, and a new mount is what guarantees that the kernel's caches start empty. Counting the sandboxes being cleaned did not raise that limit. [A later entry](one-mount-a-sandbox.md) removed it.

Below it, the profile is flat. Of an agent's 5.6 ms, 2 are its script's and about 3 are Go's start and exit. The worker's own cost is mostly waking threads: a run that thinks is some dozens of separate events, and on this virtual machine each wake-up takes 10 µs or more of the waker's time alone.

Unmounting a command's three mounts at once saves two grace periods that interrupt every busy CPU. It made no measurable difference on five cores, and was not compared at scale. The assembly for arm64 builds, and was never run.
