# The commit path's speed

The target was twice PostgreSQL's commits a second on the same 16 cores. **This round missed it, at 1.5.**
[The next](waking-threads.md) met it.

At d1aa4df the cores were full at about 9,700 commits/s, and no function had over 4% of the profile. About a quarter was
the kernel and Go's scheduler, passing one or two messages at a time between eleven processes.

## Result

16 of 32 virtual AMD EPYC cores, sync on, three replicas, checker on. Three alternating rounds, with 10 s measured after
2 s, and fresh seeds. CPU is that of every role and of the load generator.

| | commits/s, each trial | commit p99, ms | CPU a commit, µs |
| --- | --- | --- | --- |
| PostgreSQL 18.6, 64 agents | 7,967, 7,734, 8,619, 9,141, 7,789, 9,071 | 8.5-10.5 | 1,450-1,710 |
| d1aa4df, 512 agents | 9,933, 9,763, 9,606 | 33-35 | 1,456-1,487 |
| d6485ca, 512 agents | 12,469, 12,416, 12,232 | 22-23 | 1,061-1,112 |
| d6485ca, 3 workers, 1,024 agents | 13,188, 12,830, 13,699 | 28-32 | 1,037-1,117 |

## Steps

These are single trials of 5 to 8 s. One setting gave both 11,619 and 14,095 within three minutes, so a difference
under 20% proves nothing, and only the sum above is established. Trials of the first three rows ran two at a time.

| step | with | without | kept |
| --- | --- | --- | --- |
| huge pages for the heap | 8,801 | 7,836 | yes |
| a busy connection rests 1 ms between writes, a busy stager 2 ms | 8,801 | 9,594 | yes: the gateway's CPU fell in both comparisons |
| up to 16 workers call the leader themselves | 8,801 | 8,774 | yes: the gateway's CPU fell from 176 to 159 µs |
| one system call for many TLS records, caches of flat blocks, the sequencer rests 2 ms | 13,671 | 12,007 | yes |
| a profile-guided build, side by side on a loaded machine | 1,755 µs | 1,883 µs | yes |
| rests of 2 and 3 ms | 12,272 | 13,671 | no |
| 2 to 4 threads a process | 13,632 | 13,671 | no |
| `SCHED_BATCH` | 13,859 | 13,671 | no: nodes would also lose their priority over agents on waking |
| a worker's cache of 2 GiB | 13,671 | 13,737 | no |
| twice the admitted runs, 1,024 agents, few threads | 14,590 | 12,159 | no: fairness needs short queues, and 17% of attempts lost |

Kept goroutines, a floor of 32 MiB between collections and fewer copies of a script were not measured alone.
The settings that lost were trial switches, and were never on the main branch.

An idle node takes 8 MiB more (39 against 31), and the cluster at full load about the same as before. A loop rests only
in a process that carries 8,000 items a second, so an idle cluster never does.

## Wrong guesses

- That resting would remove most of the scheduler's share. It removed little, and alone it cost throughput. TLS made a
  system call for every 16 KiB however large the batch was, and a commit moves about 40 KiB.
- That fewer threads would stop the wake-ups. Most come from blocking on sockets and disks, whatever their number.
- That a larger cache would save reads. Within a short trial it saved nothing that could be measured.

## What is left

Stores take 35% of the CPU: Pebble's inserts, flushes and receipt lookups are 10 points of that. Workers take 31%.
The cores are idle 14 to 19% of the time, and filling it needs more runs in flight, which then conflict more.

## A deaf leader

With a leader that sent but heard nothing, commits stalled for 2.3 s. Calls stayed on its connection until that timed
out. Moving them at once left 1.7 to 1.9 s, because its heartbeats kept the others from electing until Raft's quorum
check deposed it. A leader that has heard no majority for 300 ms now holds its heartbeats back, and five faults stalled
commits for 0.63 to 0.80 s.

## The ratio depends on the machine

At fbc1919 an idle machine gave 2.2 times PostgreSQL. At c2c889e another, with tests on its other cores, gave 1.9: our rate was about the same, and PostgreSQL's was 14% higher.
We suspected the changes in between, and alternated the two versions there. 8f31854 landed 17,609, 19,092 and 18,484 a second, and c2c889e 18,418, 19,054 and 18,525.
More agents do not help: 1,536 gave 18,437, and 2,048 gave 18,095. So twice PostgreSQL is not reached on every machine.
