# Snapshots, and moving an open branch

An hour of an agent's work died with its worker. An open branch was lost even when its worker had 20 s of notice and another stood idle.
Only the chosen design was built. The others were set aside on reading the code, for the reasons given.

## What is saved

| option | why not |
| --- | --- |
| net effects and read keys, as kept changes have | A key is a hash. A refresh or a repair needs the path, what was there, and how far the run relied on it |
| **the branch's own tables** | Each new field of a branch must be added to `save.go` and `load.go` |

A property test saves and loads a branch between random steps, and in the middle of a repair, and compares every answer with those of a branch that stayed.
It found that loading entries in the order of their references changed the order of a refresh's diffs.

A repair's debts are closures. Saving makes their reads and diffs at once and leaves them owed, so they become plain data. Handing them over as an
unacknowledged refresh was simpler, but a caller that had repaired already would have been told to repair again, and would have done its work twice.

Scratch folders are packed and unpacked by the binary inside the sandbox, so the worker follows no link of an agent's.

## Where it is stored

A snapshot is the kept changes of a hidden run that ends at once. Replication, scrubbing, the tenant's bytes and `retain` then needed no change in the stores.
A record of its own would save a call to the leader, but a voter of release 0.3 stops at a kind that it does not know. For the same reason an amended
acceptance travels in an empty `Held`.

[Backups](backing-up-work.md) came later.

## Validating reads that the leader has forgotten

The leader remembers changes only back to the oldest live fork, and calls any older read stale. So every snapshot would soon conflict with everything.

| option | cost |
| --- | --- |
| have the leader remember back to the oldest snapshot | any tenant could fill its table |
| replay the history since | an hour at 4,000 commits a second is 14 million commits |
| **compare each read with the stores at the head** | one lookup for each read |

The leader is asked first, and its verdict stands wherever it has one. Files and values are compared by version, and mailboxes by position. An entry of a merged file is known
only by its hash, so it holds only if the whole file does. Edits are merged into the head before the agent starts, since the leader has forgotten those too.

A run with stale inherited reads is not stopped early, because a slow agent might not yet have called `refresh`. Nor does it start again on an empty branch:
its command is only the second half of the work.

## At most one lands

A marker for each snapshot would not do. A run's second snapshot holds the effects of its first, and so does its own commit. So the marker is the family's.
It is added at the commit, where a repair cannot drop it as it would a stale write. The leader logs one snapshot's id, which names the family, so a restart belongs to it too.

## Moving

A restart releases reservations and ends the attempt, so a sixth attempt that moved that way could lose. A move only changes which incarnation may speak for the run.
The sandbox runs on until the leader has decided, and no call is answered meanwhile. So a move that fails loses no process, and no caller hears of work that the snapshot lacks.

The incarnation alone was not enough of a fence. In the simulation (seed 5200309) a branch moved away and back while its first execution still waited for an answer.
That one then committed old work, with no marker, and a snapshot landed twice. Every call now also names the move that brought the run to its caller.

Other runs are left to finish on a stopping worker, since their processes are their work. If it dies first, that uses up no restart.

## Time limits

At first only `branch extend` gave a branch more time. A caller that did not know of it still lost a branch in the middle of its commands, so each command now starts the limit again.
Telling the leader at each command would add a log entry to every `exec`. The leader only backs the worker up, minutes later, so it is told when the old limit passes.

## Figures

A local cluster on four cores of a machine with a load average near 90. The small branch had written ten files of 4 kB. Medians, with the worst in brackets, in ms:

| | empty workspace | 100,000 files |
| --- | ---: | ---: |
| a snapshot on the socket, 50 times | 23 (29) | 23 (29) |
| `snapshot --keep` of 100 kB, inside the run | 44 (66) | 41 (83) |
| from Python outside, 30 times | 46 (63) | 47 (62) |
| `branch snapshot`, which starts two processes | 61 (91) | 59 (77) |
| a dry run of `true` from it, 20 times | 29 (231) | 31 (45) |
| the same with no snapshot | 9 (11) | 14 (17) |
| `extend` from Python | 4 (14) | 4 (15) |

Once each: with 20,000 files read, a snapshot took 79 ms, and a run from it landed in 0.83 s after 2,500 more commits. One of 100 MB took 1.7 s to store and 1.1 s to start from.
A worker with 49 busy open branches was gone 1.9 s after SIGTERM. Of those 41 moved and the rest committed first, and every command's line landed once.

The 23 ms on the socket was put down to the load. On idle cores it was still 23.2 ms, and never over 25.7, which only a timer explains.
The run that holds a snapshot had never started its [budget of slack](deferred-calls.md), so it looked old enough for the leader to defer it by the full 20 ms. On 8 idle cores, in ms:

| | before | after | after, with 500,000 files |
| --- | ---: | ---: | ---: |
| on the socket | 23 (26) | 4.0 (10) | 3.8 (9) |
| `snapshot --keep` of 100 kB | 36 (42) | 16 (20) | 18 (30) |
| from Python outside | 43 (49) | 22 (26) | 20 (23) |
| `branch snapshot` | 58 (68) | 35 (42) | 33 (38) |

Each snapshot is stored whole. A run that takes one of a large branch at every turn pays for all of it each time.

## The time of a snapshot

For a branch that has written ten files of 4 kB, a snapshot takes 4 ms on the socket, 20 ms from Python outside the run, and 33 ms with `branch snapshot`.
Those are medians on a local cluster with 8 cores and 500,000 files. An empty workspace is no faster.

## What a move leaves out

Past the limit, a move leaves out first ignored files, `/tmp` and `~/.cache`, then the rest of `$HOME`, and `.git` last.
