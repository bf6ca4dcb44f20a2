# A branch that is driven from outside

**Problem.** Agent frameworks keep their loop outside the sandbox and send it one command at a time. A run was one command. The new kind had to be one
run with one receipt, keep processes between commands, survive gateways and the leader, and never run a command twice.

**Who starts the commands.** Only the last option was built; the others were ruled out on paper.

| option | why not |
| --- | --- |
| A run for each command, on kept changes | No process lasts, reads are not validated across commands, and there are many receipts |
| The sandbox's init starts several programs | Init is written without the Go runtime, and every run would pay for the change |
| **The run's agent is a supervisor, and a commit is that agent's `submit`** | It costs a Go process in the sandbox |

Repair, reservations, the sixth attempt, checks, quotas and kept changes then needed no new code. The supervisor needs no new call on the socket
either: the first connection is its own, since nothing else exists until it starts something. The worker makes each command's pipes and passes
their ends over that connection. So back pressure is the kernel's, no stream is multiplexed, and the code that drains a run's pipes is reused.

**Why the calls do not stream.** A stream dies with its gateway, so it would need offsets to resume anyway. With offsets, plain calls do the same,
and work from `curl` and from Python's standard library. The worker holds all progress. The price is a lookup of the run on each call: on a machine at
three times its cores in load, `exec true` from Python took 11 ms at the median, and 200 MiB of output took 8.5 s.

**Where an open branch must differ from an agent that repairs.** Elsewhere the way out of a failed repair is to run the agent again. Here that would silently
drop half of a caller's work, and let it commit the rest.

- A commit with stale paths unread is answered with those paths, at no cost.
- A commit with no command since the last conflict repeats that conflict. Otherwise a caller whose reply was lost would ask again, and land a branch
  from which its writes had been dropped.
- A branch that restarts with no commit waiting refuses commands until a commit has said so.
- Commands cannot `submit`, and the supervisor's exit is never taken for 0. Only the caller lands work.
- The first version let a branch commit after a command had been killed for memory, because a run learns of that only when its program ends. It now asks after each command and before each commit.

**Checked.** Eight callers opened branches, piped 600 KB through `cat` and incremented one file, for 40 s. Meanwhile gateways and the leader were killed or
paused 17 times. All 274 runs committed, the file said 274, every byte came back, no command ran twice, and `verify` passed.
