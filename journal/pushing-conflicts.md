# Pushing conflicts

**The problem.** An attempt asked the leader about once a second whether its reads were still current. That was five of a run's seven calls,
and with 200,000 runs live it put the deciding thread's wall at 15,000 to 21,000 runs a second. A doomed attempt also worked on for half a poll.

## Options

| | why not, or why |
| --- | --- |
| Send every changed key to every worker | 2 MB/s for each worker at 40,000 commits a second, so 2 GB/s for 1,000. Reasoned only |
| Answer polls on followers | It moves the cost and keeps the delay, and one sequencer has no follower. Reasoned only |
| Subscriptions at the leader | 2 million keys to match, on the machine that has least to spare. Reasoned only |
| **Subscriptions at gateways** | They grow with the workers, and each worker already has a connection to its own |

**An invalidation is only a hint.** It makes the attempt ask the leader, exactly as a poll did. So no promise depends on the gateway's soft state,
a key can be cut to 32 bits, and a gateway that dies needs no recovery: workers subscribe again, and a poll every 15 s covers what was missed.
Kills and overridden reservations travel as a change to a key that stands for the run.

Followers keep the list of changed keys too. Otherwise each failover would have to invalidate every attempt, and 200,000 checks would meet the new leader.

## Matching

A map from keys to subscribers needs a node for each key, to be removed when the attempt ends. We scan instead: each 100 ms, every subscribed key is tested against a bitmap of that round's changes.
A subscription can come after the change that it misses, so gateways also remember recent changes. For 25,000 attempts of 30 keys and 50,000 changes a round (`BenchmarkRound`, on a crowded machine, one run each):

| recent changes in | a round |
| --- | ---: |
| two generations of Go maps | 41 ms |
| one direct-mapped table, which forgets on collision | 16 ms |

## The deciding thread

`BenchmarkDecidingThread` has the shape of `tidewater` at scale 10, with 210,000 runs live. Two 8-core virtual machines; compare within a column.

| | calls a run | µs a run, machine A | machine B (one run each) |
| --- | ---: | --- | ---: |
| with polls | 7.6 | | 58.6 |
| without | 2.8 | 22.7, 22.2, 23.6 | 30.3 |
| and the changes below | 2.8 | 19.3, 17.5, 16.9 | 22.8 |

Without polls, half of the time was waiting for memory: the validator's table, two Go maps of live runs, and the table of ended ids.

- A call is checked, and its keys are hashed, on the thread that decoded it.
- Live runs are in pages by serial and in chains by id, so each is one load away.
- Each flush first loads all that its calls will touch, in tight loops whose misses overlap.

**A wrong guess.** We expected the loading ahead to remove the table's misses. `find` stayed at a tenth of the profile, because a probe at three quarters full usually runs into the next
cache line. Both lines are now loaded. The three steps were timed only together.

**Two walls that the benchmark does not show,** found by reading the code with scale 10's sizes in mind. Past 16 million keys, the thread rebuilt the whole table every second to count it; it now samples.
And a snapshot was due every 128 MiB of log, which at that rate is every 5 s, for a state of about 300 MB; it is now due after four times the state's size.

## What a real cluster showed

At scale 5, inline, the thread took 26 µs a run. At scale 10, on a machine that lost a sixth of its time to its host, it was full at about 27,000 runs a second, and took 33 µs.
**Overload made each run dearer.** Only the first 512 calls to arrive were loaded ahead, and a backlog's requests had long left the cache when their turn came. A batch of 600 runs was then encoded
cold too, which was a sixth of the thread. A further 7% went to looking up every changed key among the reservations, which the benchmark lacks.

- A flush now takes calls from the fair queue in groups of up to 96, and loads each group just before it is decided, the requests included.
- Each group's records but the last are encoded on another thread while the next is decided.
- A 256 KiB bitmap stands in front of the reservations.

The benchmark, on three machines, one run each: 12.3, 17.2 and 11.2 µs before, and 8.3, 14.7 and 9.9 after.

Encoding a whole batch while the next is decided was reasoned and not built. The ledger must know a batch's index when it seals it, and a change of voters may take an index in between.

## The settings as built

While an agent works, its worker subscribes to the keys that it has read, at a gateway. Gateways follow the keys that each batch of
the log changes, and tell the worker within about 0.1 s. The attempt then asks the leader, and stops if it is doomed. Such a message is only
a hint: in case one is lost, an attempt also asks every 15 s. One that has read over 4,096 keys asks every 4 s instead of subscribing.
