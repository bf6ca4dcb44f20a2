# One FUSE file system for each sandbox, and fewer wake-ups

## The problem
A `tidewater` run cost a worker 14 to 21 ms of CPU, against a target of 10. And one machine stopped near 530 runs a second, waiting for a kernel lock that knows no tenants.

## How it was measured
One worker alone on one core, inside a `cpuacct` group, with the other nodes elsewhere:

    branchyard bench tidewater --scale 0.03 --rate 16 --duration 41s --seed N

The figure is the group's CPU from 20 s to 40 s, divided by the runs offered then. About 80 were live. It includes retries, the script's own 2 ms, the worker's idle work and some new sandboxes, but not the kernel's threads. The two builds ran at the same time on two cores, which they swapped each round. The machine's other 26 virtual cores were busy, and that moves every figure by a tenth or more.

| ms for each run, seeds 901 to 904 | 63ae69d | after c6c5891 |
| --- | --- | --- |
| everything | 18.6, 18.6, 17.4, 18.2 | 13.1, 14.6, 13.9, 14.1 |
| the worker's own process | 8.6, 8.5, 8.0, 8.2 | 4.9, 5.6, 5.4, 5.5 |

The later build also has other changes to the commit path. `TestCost`'s short run did not clearly change: 7.1, 9.0 and 8.5 ms before, and 6.0, 8.5 and 9.2 after. An idle agent went from 1.94 to 1.96 MB, measured once.

## Keeping the file system
Each FUSE mount registers a device, and removing that takes one mutex, in `dev_pm_qos_constraints_destroy`.

| option | |
| --- | --- |
| keep a mount only if no program looked into it | helps scripted agents, which use the socket, and few real ones |
| keep the root inode, and invalidate every name in it | what the next run sees would depend on the worker having forgotten no name |
| a new root inode for each command, bound to `/workspace` | chosen, and the only one built |

Node ids carry a generation, so no inode is ever shared by two commands. Dropping the old ones only frees memory: the tests of isolation and of recorded reads pass without it. With it gone and the generation held still, `TestNothingOfABranchPassesToTheNextCommand` fails. None of this was run on a kernel other than 7.3.

`go test ./internal/sandbox -bench Crowd -benchtime 5s -sleepers 1800`, alternately on six cores:

| | `true` with a mount, runs/s | of the sampled waits in the kernel, most were for |
| --- | --- | --- |
| 63ae69d | 1,294, 1,724, 1,412 | that mutex |
| c6c5891 | 1,632, 2,152, 1,736 | the worker, and then the lock on mount namespaces. The cores were 2% idle |

Six cores with three workers of 400 slots, offered 320 runs a second for 45 s, gave every tenant at least 86% of its share. The overload of 32 cores, which had given 71%, was not repeated here.

## Fewer wake-ups
A worker with 16 runs a second wakes for one small thing at a time, with cold caches. The first two gains are from one and two pairs of runs, the second at 300 µs. The others are read off profiles.

| change | ms for each run |
| --- | ---: |
| a worker's polls fall on a beat of 125 ms, and share their packets | 0.6 |
| 250 µs of timer slack in the worker, so that Go's monitor thread does not poll every 20 µs | 0.7 |
| the same in sandboxes, which any Go program gains from | 0.3 |
| cgroup files kept open, and threads' states read with fewer calls | 0.6 |

A slack of 1 ms saved about 0.2 ms more in the worker and 0.3 in the agent, but made `go build -n` 12% slower. At 300 µs that was 5%, within its spread, and compiling was no slower. `commit-path` on six cores gave 4,411, 5,144 and 6,624 commits/s with the slack, and 4,604, 3,974 and 4,835 without. A build with cgo cannot set the slack of the worker's monitor thread.

## What did not help
- Fitting a worker's processors to its load, as gateways do. On four cores at 60 runs/s: 19.2, 16.6 and 15.8 ms, against 16.7, 17.9 and 16.5 without.
- Turning off Go's memory profiler, or its updates of `GOMAXPROCS`, in the agent: 3.88 ms for a start, against 3.89.

## What is left
The target is missed by about 4 ms. The agent takes about 6.5: 2 for its script, 1.7 for Go's runtime to start in so large a binary, 0.8 for initialisers that sort before the agent's, and 0.5 to exit. Only a second, small binary would cut much of that, and no real agent would gain. The worker takes about 5, of which the network, the agent's socket and the scheduler are 1 each. Init takes under 2, and no call of its stands out.

A second look at 4225024 found nothing to take. One `perf record` of 20 s on the worker's core, during `bench tidewater --scale 0.005 --rate 16`, gave 12.5 ms a run: 6.5 for the agent, 4.1 for the worker, and 1.9 for init and the launcher. The agent's were 2.0 for its script, 1.6 before Go runs any initialiser, 1.0 for those before the agent's, and 0.6 to exit. Of the 1.6, `CPUID`, the table of interface types and Go's search for a cgroup were about 0.35 each, and no setting turns them off. The largest initialiser was Pebble's CRC table, at 0.26, which comes before `syscall`. In the worker, writing to the network was 0.5 and reading threads' states 0.3.
