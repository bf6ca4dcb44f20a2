# Faults on real processes

**Problem.** The simulator runs the pure cores. It cannot see a bug in the adapters around them: sockets, files, signals,
sandboxes and the client. `chaos` has to cover those on any user's machine, with no privilege.

**Cutting the network.** Packet filters and network namespaces need privileges. A hook in the RPC layer would put test
code in every node. So each node is given a route to each other node through a loopback proxy in the `chaos` process. A
cut holds bytes back and closes nothing, because a reset tells a node at once what a real partition hides. The price is
that all traffic between nodes is copied through one process, so rates measured under `chaos` are lower bounds.

**One fault at a time.** Overlapping faults would need a model of which combinations the promises cover. Instead each
fault is healed, and the next waits until every replica has caught up. A fault is not healed before a run sent during it
has committed, which checks that the majority goes on without timing anything.
`--overlap` came later, with the simplest such model: at most one node of each role.

**A pulse.** `tidewater` runs think for seconds, so their acknowledgements cannot time a recovery. Forty one-step runs a
second can, to about 25 ms.

**First results**, on a machine that other work kept at a load average of 30 to 800:

| Trial | Faults | Commits | Outcome |
| --- | ---: | ---: | --- |
| seed 1, process agents, scale 0.005, pace 0.1 | 48 | 29,896 | No violation |
| seed 2, inline agents, scale 0.1, pace 0.1 | 10 | 108,738 | No wrong answer, and two failures |
| seed 3, inline agents, scale 0.02, pace 0.3 | 48 | 72,906 | No violation |
| seed 4, ten kills of the leader, inline agents, scale 0.02 | 10 | 7,684 | No violation; commits resumed in 421 ms at the median and 657 ms at worst |
| seed 2 again at c4b731f, after fixes to the stores and the ledger | 23 | 244,308 | No wrong answer, and two failures |
| seed 2, once stores copied shards that are far behind | 32 | 288,885 | No violation |
| seed 5, `--overlap`, inline agents, scale 0.02, pace 0.1 | 48 | 46,921 | No violation |
| seed 2 again at c77ba17 | 32 | 264,497 | No wrong answer, and two failures |
| seed 2 at c3ce0ad, with the scrub fixed and the rule for lost runs changed | 32 | 176,102 | No violation |

In the second, an emptied store had not caught up after 90 s, since it replayed the log barely faster than the log grew.
And three long runs were killed for fairness when they had held back only one or two commits. Neither showed at the
small scale. After the fixes that store caught up in 46 s, but a later rebuild at 185,000 commits still passed 90 s, and
three short runs were killed for fairness in the backlog that followed the death of every node.

**The two failures at c77ba17.** Two runs were killed for fairness just after the leader was cut off with a minority; see
the rule below. And `verify` failed on a store whose segments had been cut short four minutes before, which its scrub had
not reached. [A store now sees that at its start](rebuilding-a-shard.md). A rebuild in that trial also took 70 s of the 90
allowed.

The same command, run once at c3ce0ad, passed. It is weak evidence for that fix: the machine was quieter, the trial took
266 s instead of over 400, and its truncation also struck two of Pebble's tables, which makes a store rebuild everything.

**Mistakes in the tool.** The first fault began before the load did, because "a run sent after now has committed" was
true of the time before the start. Damage was often spent on files that a node had already set aside. And `bench` at
first abandoned runs that outlasted its drain, so those that then committed showed as false differences of state; it now
kills them and waits for their receipts.

**A rule of the trial that was wrong.** At c77ba17 the second trial killed two runs for fairness, 3.4 and 4.9 s after a
worker was cut off, each for holding back 20 commits of another tenant. The trial counted every such kill as a lost run.
But a holder on a cut-off worker cannot release anything for the 10 s of its lease, and the promises put shares first. The
history did not say which worker those two were on, so it does now. The trial accepts a fairness kill only for a run on
the very worker that the fault struck, and now asks the same of `worker_lost`, which any fault of a worker used to excuse.
