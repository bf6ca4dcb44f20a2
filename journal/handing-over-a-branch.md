# Handing over a branch

In 0.4 a move stored a snapshot, and the next worker's acceptance took the run. Only then did that worker look for a sandbox, memory and the image, and unpack the scratch folders.
Each of those could fail when nobody had the branch any more. The snapshot also held the whole archive in both workers' memory, and stayed on the stores.

**A worker now gives up an open branch only once another is running it.**

1. The worker asks a gateway to offer the branch. The gateway tries the other workers, and the branch goes on undisturbed meanwhile.
2. One that has a free sandbox asks for it. The first worker then pauses the branch's processes, and saves it.
3. The second fetches and loads the branch, starts the sandbox, and has it unpack the archive while the first sandbox packs it. Pieces of 512 KiB pass through the gateway.
4. Last, it asks the leader for the run. Until then it can read in the first worker's name, but cannot commit or end the run.
5. Whatever it has heard, the first worker closes the move at the leader, as before. If it still has the run, its processes go on.

| choice | why not otherwise |
| --- | --- |
| Nothing is stored | a stored body cannot be freed at once, and a move whose first worker dies is lost either way |
| Pieces pass through the gateway | workers need no way to each other. Behind a gateway of 0.4 they are fetched directly |
| `SIGSTOP` from the supervisor | the mount pauses processes with ptrace, and a thread has only one tracer. Killing them would make each failed move cost them |
| Moves borrow from a share of their own | branches that had filled their tenant's share could otherwise never leave |
| After three failed moves with an archive, the next has a smaller one | a worker whose scratch is in memory may never fit it, and the workspace matters more |

Pausing is visible to a parent that waits for stopped children. Processes that do not stop within a second are killed.

A worker of 0.4 would take a run before looking at it, so an offer names no attempt, and the leader refuses that worker. A move from 0.4 still comes as a snapshot, and is taken last like any other.

## Cost

A branch is paused, and answers no call, for the whole transfer, and the first worker must live until its end. On four cores, fourteen branches with 100 MB of changes each left a worker of 2 GB in 7 s.
An open branch's commit that runs a check or `--repair` first copies its scratch to the worker's disk. That was not measured.

## When a branch waits or stays

The next worker needs a free sandbox, memory and the branch's image. If the move fails the processes go on, unless they had to be killed: to free memory or process ids, or because the branch was waiting for a reserved file.
A branch that is running its checks or `--repair`, or waits for its next attempt, moves only after that. One that has restarted and has no new changes moves to no worker of 0.5.
