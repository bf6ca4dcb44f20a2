# Shards out of reach

## The problem

With 3 of 36 shards out of reach, nearly all commits stopped. The count of live runs rose to the count of slots and stayed
there: each run that needed a lost shard kept its sandbox. Such runs also counted as their tenant's calls under way, which
holds back its new runs.

## Options

Only the last two were built.

| option | verdict |
| --- | --- |
| Fail the read | The agent sees an I/O error, and may commit what it makes of that |
| A blocked run gives up its slot and keeps its processes | Memory runs out instead, a little later |
| Stop every blocked attempt after a timeout | An outage of seconds throws away minutes of work, even on an idle worker |
| Run the same attempt again, unknown to the leader | Its output would appear twice in one attempt, and the receipt would hide the work |
| **A run that is staging gives up its slot** | Chosen. It loses nothing |
| **Interrupt a blocked attempt when its sandbox is wanted, and it has waited as long as it had worked** | Chosen. It holds a sandbox for twice its work at most, and an outage costs a run at most twice its own length |

Neither applies when no shard serves, since the next run would block too.

## Trials

12 stores, 36 shards, and 3 workers with 40 slots each, all on four cores. Eight tenants sent 40 runs a second, which use
the mount: each reads two of 20,000 files, thinks for 1.5 s and writes two. Three stores were lost for 50 s. That left
one shard with no replica, and two with no majority until they were copied 30 s later. Each row is one trial on a fresh seed.

| build | fault | worst 4 s, commits a second | refused | runs that needed no lost shard | their added wait: p50, p99, most |
| --- | --- | ---: | ---: | --- | --- |
| before | kill | 4 | 241 | not counted | |
| after | kill | 30 | 0 | 1,352 of 1,800, and all landed | 0.05, 0.78, 12.9 s |
| after | pause | 29 | 0 | 1,408 of 1,800, and all landed | 0.06, 0.63, 2.3 s |

Every other accepted run landed once the stores were back. The last trial had 185 interruptions. The two mechanisms were
measured only together. With two stores killed, so that only staging waits, the old build fell to 28 a second before the copies ended it.

The checker found nothing but short shares: 11, 10 and 7. Its judge is not told of the outage.

## The audit

The audit's `basic` load ran through 60 faults on seed 4171, on four cores of a busy machine. It found nothing but short
shares: 1,506 of 1,571 windows in one trial, and 1,406 of 1,512 in another. Release 0.3 had 205 of 1,455 under the same judge.
Shares were short before the first fault too. In those 10 s the shell agents landed 659 runs and the sleepers 264, against
246 and 330 in 0.3. [short-shares-on-idle-cores](short-shares-on-idle-cores.md) traces the causes.

## What is left

- Open branches, attempts that reserve and runs with few attempts keep their sandboxes. Enough of those still fill a worker.
- Runs that wait are live, so a long outage brings a tenant to its quota of live runs. One that is staging also keeps its branch.
- `runs` calls a run that waits for a shard `running`.
