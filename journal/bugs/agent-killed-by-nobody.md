# A sleeping agent got SIGKILL, and the sender is unknown

- **Found by.** A model, once in 85,000 runs of `bench overload`, and not again in 200,000. Another model read the code, and did not reproduce it.
- **How it showed.** 3.4 s in, with no kill under way, the agent ended with exit 137. Its receipt said `aborted`, which is right for a program that something else has killed.
- **Seen again** in the same scenario, as exit 143, while other tests ran on the machine.
- **Best guess.** Another program on the machine killed a process by a stale id. There were 32,768 ids and many clusters. No evidence names that program.

Every place that signals a process was read.

| place | how it names the process | can it hit a stranger? |
| --- | --- | --- |
| a worker ending or evicting a sandbox | a pidfd from its birth | no. The cgroup code sends no signal of its own |
| a worker ending its launcher | Go's pidfd | no |
| init ending its program | an id in its own namespace, of a child that it has not reaped | no. It drops a late order to stop before it takes the next command |
| init's and the launcher's sweeps | everyone in their own namespace | no |
| the supervisor | a group or id in its sandbox's namespace | only within that sandbox, if its ids wrap between a reap and the report |
| tracing a check | init's id, read from its pidfd as the sandbox is made | only if init dies and the ids wrap during that step |
| pausing a sandbox | ids just read from `/proc` | it could stop a stranger for a moment, but kills nothing |
| `down`, `node stop` and `chaos` | the id that holds the folder's lock | it could, between two system calls. It now takes a pidfd, and asks the lock again |
| `faults/capped` | ids just read from `cgroup.procs` | only within the milliseconds between reading and killing |
| `faults/lib/guard.sh`, and fault scripts that keep an id for their clean-up | ids up to minutes old | yes, if that process has ended meanwhile |

The victim was seconds old, so its id had probably been free for that long. Only the last row keeps ids so long.

- **Test.** `TestAProcessThatTookOverANodesIdIsNotSignalled`, for the one change.
