# A check of the faster core

The tester was a model that wrote none of the code. The first of its two finds [is fixed](bugs/retry-waits-for-files-that-it-never-reads.md), and [the second is open](bugs/new-runs-pass-a-lost-workers-restarts.md).

- A tester who wrote none of the code loaded builds from 63277db9 to b82444b6 for half an hour, on one busy machine. It found no lost commit, wrong read, missing or second receipt, or sixth abort.
- Five recorded trials had 17,350 runs, 15,136 commits and 122 faults: kills, pauses, cuts, power cuts, and full, frozen, empty, old and damaged disks. Two, with 5,081 runs, were built with -race, which reported nothing.
- Four trials passed. The fifth had four reports: one was the harness lowering `retain`, one a 6.9 s stall in a fault that cuts the power of all stores but one, and two were checks that failed on a worker's full disk.
- The log took 26,355 commits through 73 power cuts, 25 kills, 41 full disks, 73 torn groups written by hand, and 76 returns of a sequencer to 0.6. No receipt changed, and `verify` passed.
- 1,357 mounted runs made, removed and renamed paths and changed their kinds, while 105 nodes were killed or paused. Every answer matched a serial replay on a plain folder.
- 1,680 runs went through backlogs on one worker while the others came back, with 240 kills by id and two by tenant. Each had one receipt, and no killed run landed.
- 115 readers of 400 files, beside three writers and repeated kills of the leader, all saw a true sum, with at most four aborts. `bench scramble --agents mount` passed 3,049 runs under 22 faults.
- `chaos` (9,748 runs, 12 faults) found only short shares, a known issue: 17, where 09f51df0 had 78 with the same seed. That is one trial each.
- Found, a regression of bc3eae13: while a shard is wholly down, a retry hangs on fetching its lost attempt's files, though it needs none of them (4 of 4). It lands once the stores are back.
- Found, a regression of 0a3ac958: with most workers down, later runs take slots ahead of restarts that are held at the gateway (3 of 3). Both finds still showed at b82444b6.
