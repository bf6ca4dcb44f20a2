# An independent check of the promises

**Problem.** `bench`, `chaos` and the simulation were written alongside the system, and could share its blind spots.
[`audit/`](../internal/check/audit) was written apart, by a model that wrote none of the system, from the promises, the manual and the
public client. [guarantees.md](../docs/guarantees.md#the-audit) says how to run it.

The checks of [`522a9c2`](#the-check-of-522a9c2), [`c2c889e`](#the-check-of-c2c889e), [`d62d9c2`](#the-check-of-d62d9c2) and [`8874bf6`](#the-check-of-8874bf6) ran partly on separate machines. In all other trials the hosts were network namespaces on one machine, a 32-core
virtual one that other work often overloaded. They shared its kernel, clock and physical disk.

## The check of `b8dae17`

This one is not independent: the model that wrote the last fixes ran it. [guarantees.md](../docs/guarantees.md#the-audit) has the audit's four trials.

| check | result |
| --- | --- |
| the audit's `sandboxes` with the seed 8402, on 9887434 | 532 unanswered runs against b8dae17's 726, and 1,656 short windows of 3,481 against 884 of 3,668. One run each |
| a recorder and checker that a tester wrote, seed 8411 | no violation in 9,829 runs under 24 faults |
| `chaos --seed 8412`, on eight cores | missed shares in 579 of 631 saturated windows, and nothing else |
| the simulation, 10,000 seeds from 8400000 | passed |
| `go test -race ./...` on two cores | passed |

## The figures of 9887434

These two tables were in that release's manual. The first has the cases in which shares fell short.

| who falls short | when | the worst seen |
| --- | --- | --- |
| any tenant with a backlog | sandboxes are the limit, and its runs sleep in them. It may overdraw to twice the slots, and nobody else is idled to even out the rest. This needs no fault | 21%, and 70% for a steady tenant beside such a flood; 3% in the model |
| a flood | it lands far fewer commits for its CPU than another, and its CPU dips under 95% of its share | 0% of commits, in the model |
| any tenant with a backlog | its runs compute for seconds, on a few cores. This needs no fault | 2% for a flood, and 41% for a steady tenant |
| a flood | each of its runs reserves hundreds of files that others write | 48% of CPU, in the model |
| any tenant | beside a flood, a window ends just after a fault, or the flood keeps reserving or rewriting the files that it uses | 0% as every gateway came back, and 16% after a blackout |
| a tenant with few runs | one wide commit is a large part of what it asks for in a window, and has not landed by its end | 4%. 78% [at scale 1](five-times-the-size.md#with-a-flood) |
| any tenant | its runs wait at a gateway that is paused or being replaced | 64%, and 13% with every gateway paused |
| any tenant | everyone is over their share, and runs last seconds | 69%, [at scale 10](five-times-the-size.md#at-scale-10) |
| a small tenant | workers have room, and reservations hold up a few of its commits, or hold up the holder's tenant as much. No holder is aborted for those | 62% |

Each trial ran once, on four or six cores of one busy machine. None had a wrong answer or lost a commit, and `verify` passed after each.
**Promise 4 was missed in eight of the nine**, which therefore exit 1. `98f346c` differs from `ad7d7d3` only in that a gateway which is told to stop finishes its imports.
`e2474c0` also raises a lagging tenant's weight for CPU, and retries a large revert that loses a conflict while it reserves. Its audit times a run that the client gave up by the run's receipt.

| commit | load | faults | commits | promises 1, 2, 3, 5, 6 | promise 4: short windows | the flood's worst | the worst of a tenant that asked for no more than its share |
| --- | --- | --- | ---: | --- | --- | --- | --- |
| `ad7d7d3` | `full` | 130 of `basic` | 53,114 | held | **4,438 of 4,757** | 21% | 4% |
| `ad7d7d3` | `neighbours`, 18 workers | 115 of `basic` | 53,633 | held | **3,296 of 4,964** | 49% | 8%. One with a backlog got 0% as both gateways came back |
| `ad7d7d3` | `sandboxes` | 164 of `rough` | 47,903 | held; one false alarm after a clock jump | **3,632 of 4,947** | 36% | 52% |
| `ad7d7d3` | `cpu` | 126 of `basic` | 10,535 | held | **3,267 of 4,279** | 2% | 16% |
| `ad7d7d3` | `commits` | 34 of `changes` | 488,926 | **restarts of gateways killed two imports** | **3 of 1,219** | none short | 67% |
| `98f346c` | `commits` | the same | 450,110 | held | none of 514 | none short | 84% |
| `98f346c` | `full` | 17 of `changes` | 31,768 | held | **2,095 of 2,170** | 27% | 8% |
| `e2474c0` | `full` | 62 of `basic` | 24,041 | held | **1,567 of 1,892** | 31% | 4% |
| `e2474c0` | `cpu` | 60 of `basic` | 8,602 | held | **643 of 2,201** | 18% | 50% |

All but `commits` fall short with no fault too. The worst shares of 4% and 8% are one wide commit that had not landed when its window ended.

The last two trials had the seeds 302315248 and 1035814981.

## The check of `ad7d7d3`

A model that wrote none of the system ran five trials side by side, once each, with `-calm 60s`: **569 faults and 654,111 commits, with no wrong answer.
Promise 4 was missed in all five, and two imports were killed needlessly.** [The tables](#the-figures-of-9887434) have a row for each. In that order, the seeds were
82417, 94603, 26849, 57191 and 39563, and then 39563 and 15863 on `98f346c`. The load average was about 130, on 32 cores.

| promise | what had changed since the last check | in the five trials | result |
| --- | --- | --- | --- |
| 1 | how the leader and followers prepare and apply commits; Raft's ticks; stores' start; mapped writes | receipts, the watcher, the log, the model and 36 replicas agree | held |
| 2 | implied reads and the filter of edited files; cached misses in the mount | 135,522 values that agents read | held |
| 3 | restarts are accepted at once; a run that is placed again is watched; kills in batches | 1,866 runs started again, each from a worker with a fault | held for agents; see below |
| 4 | admission, CPU weights, the leader's intake, rationing | 14,636 of 20,166 saturated windows were short | **missed** |
| 5 | batches, holds that lapse, who yields | 123 runs lost five times, and none a sixth | held |
| 6 | refusals by a full leader; stores that let no run in as they start; fewer threads | no refused run ran on that request. With a majority of every role, the longest time without a commit was 2.5 s | held |

No trial filled the leader, killed thousands of runs at once, or ran on the kernels that the changes to the mount are for.

| found by | what | since |
| --- | --- | --- |
| the trial of `changes` | SIGTERM ended a gateway's imports, though the manual says that no run fails in a rolling restart | `98f346c` waits for them. The same trial then passed, and so did one with 60 restarts of gateways and the seed 71347 |
| reading | A holder that parked 40 of its own tenant's commits counted as being in one jam with its victim, which then landed nothing for the two minutes that were played | `de7615f`: 2 s. Of 30 mixes in the load model, 28 did not change, and p99 moved by 3% in the others |
| reading | When claims added up to the total, rounding could give a share of minus infinity, in 0.8% of random cases | `51ac5a1` |
| three trials | `check` reported 21 receipts as over three minutes late. The audit had given each run up after three minutes of refusals. An earlier request, whose outcome was unknown, was then accepted, and nobody asked again until the end. Twenty ended within 2 s of acceptance, and one lost its worker and ended after 81 s | Such a run is timed by its receipt. The saved records were judged again, with no new trial |
| the trial of `rough` | One more receipt seemed late. A clock was a minute fast, so `check` dated its acceptance to the first request, before three minutes of retries. The receipt came 18 s after the last request | left as it is |

This table has each kind's worst share. A tenant is modest in a window if it asked for at most 5% over its share. Calm windows have no fault in them or in the 5 s before.

| load | the flood | in calm windows | steady | in calm windows | other tenants | in calm windows |
| --- | --- | --- | --- | --- | --- | --- |
| `full` | 21% of CPU | 29% | 20% of commits after a blackout; 31% of CPU while modest | 70% | the holder 4%; main and the pulse 33%, and held 50%, beside outages | the holder 8% |
| `neighbours` | 49% of CPU | 61% | 35% of commits after a blackout; 70% of CPU while modest | 77% | held 0% and main 10%, as both gateways came back; the holder 8% | the holder 8% |
| `sandboxes` | 36% of CPU | 52% | 52% of CPU while modest | 71% | none short | |
| `cpu` | 2% of commits after a blackout | 25% | 16% of commits while modest, and 24% of CPU, after blackouts | 41% of commits, 68% of CPU | main 33%; limited 62% | 74% |
| `commits` | none short | | none short | | main 67%, while a store was replaced and a worker delayed | none short |

`cpu` was short more often than before, so it ran for 90 calm seconds on each of two commits, once, with the seed 44021. The flood has gained and the steady tenant has lost.

| commit | short windows | the flood's commits and CPU | the steady tenant's commits |
| --- | --- | --- | --- |
| `da8649b` | 536 of 950 | 5% and 37% | 68%, short in 22 windows |
| `98f346c` | 455 of 946 | 12% and 61% | 54%, short in 114 |

An earlier trial of `commits` on `1d80ee5`, with 131 faults of `basic` and the seed 61002, had 533,795 commits and no wrong answer. 136 of 2,665 windows were short, all beside faults, and the pulse got 33% after a blackout.
So had one of `full`, with 20 of `rough` and the seed 61001, which was short in 613 of 722.

### The tests that changed after `da8649b`

The judge of shares, the benchmark's checker and the audit judged as before. No test was removed without a successor.

| change | verdict |
| --- | --- |
| `TestAFloodWaitsBehindItself` expects no refusal at 8,192 calls | **Was looser; tightened.** Its successor set no latest time for the refusal, and nothing bounded the queue. Now 6 s and 15 s both fail, and so does a queue with no bound |
| `TestProtectedReadsParkACommitOnlySoLong` has three cases | **Was looser; tightened.** It allowed 63 s for the bound of a minute, and allows 61 s again |
| `TestLagCorrectsWeightsWithinBounds` ignores the weight for CPU | As strict for the order of starts, and now has the lower bound too. Lag no longer sets that weight, which a new test says |
| `TestWokenRunsHoldBackAFloodAndNoOtherTenant` and `TestNoOverdraftPassesTheMostSandboxes` tick | The first could tick for ever, and now has 20. Each fails with its rule for the quiet tenant or the limit undone. The first passes, as it did before, if the window ignores woken runs |
| `TestWaitingUsesUpNoTimeLimit`, `TestALaggingFloodKeepsOnlyItsNarrowReservations` | As strict: each fails with its rule undone. The second now covers only a writer with no tolerance left, and a new test covers the other |
| The tests of the budget and of processors | As strict, for mechanisms that were replaced |
| `TestOnABusyClusterARunThatHangsNeverReserves` loses four files in place of one | Right, since losing one file twice lets an attempt run on under another rule. That case has no test on a cluster |
| The simulation has the real admission, and two stories of floods | Stricter. It counts a weight as corrected when a lag is reported, whatever admission does with it, which the unit test covers |
| The share model finds the receipt of a run that ends between two calls | Right. It had counted those as killed |

## The check of `522a9c2`

A model that wrote none of the system ran five trials once each: **161 faults and 476,662 commits, with no wrong answer. Promise 4 was missed in four.**
Those on one machine had the seeds 7121, 7151, 6007 and 7129, in that order. No binary was built with the profile that guides optimisation.
The last two rows are of [a later commit](#after-the-last-rule-for-refusals).

| where | load | faults | commits | promises 1, 2, 3, 5, 6 | promise 4: short windows, and the worst share |
| --- | --- | --- | ---: | --- | --- |
| separate machines | `full` | 42, among them 2 losses of power everywhere, 3 partitions, 8 bad disks and 3 machines lost for good | 91,104 | held | **4,754 of 4,926; 8%** |
| one machine | `sandboxes` | 41 of `rough` | 13,111 | held | **794 of 1,203; 39%** |
| one machine | `cpu` | 30 of `basic` | 4,676 | held | **317 of 913; 17%** |
| one machine | `commits` | 17 of `changes` | 254,549 | held | **18 of 854; 64%** |
| one machine | `commits` | 31 of `basic` | 113,222 | held | none of 691; 86% |
| one machine | `full` | 77 of `basic` | 25,735 | held | **1,962 of 2,008; 8%** |
| one machine | `sandboxes` | 77 of `basic` | 18,722 | held | **1,464 of 1,752; 46%** |

One trial ran for 505 s on 18 separate machines, with the load `full` and the seed 90821. Each server had two cores, and 18 workers with two slots each and no cgroups shared six machines.
A throwaway script struck fixed rounds, most of them on several roles at once. They took the leader away seven times.

| count | fault |
| ---: | --- |
| 5 | power loss: twice of every node, one of which came back with an old disk, and once each of a sequencer, a store and a machine of workers. Nodes were frozen within 0.5 s of each other, and then lost what they had not synced |
| 3 | partitions: one whole, one one-way, and one of a gateway from nine workers |
| 12, 8 | kills, among them both gateways for 13 s and two stores at once; pauses of up to 13 s |
| 2, 3, 1, 2 | disks that were empty, an old copy, damaged or full |
| 3 | loss of 20%; delay, with repeated and reordered packets; a slow disk |
| 3 | machines lost for good: a store, whose shards were copied elsewhere in 36 s, and then a sequencer with three workers |

After every other fault, each node was up and each replica served within 2 s of the mending.

| promise | on separate machines | result |
| --- | --- | --- |
| 1 | Receipts, the watcher, the final log and the model agree on 91,104 commits, and so do 36 replicas. No apply or revert landed twice, and 1,191 ended `already_done`. 1,615 settings read back as they were set | held |
| 2 | 86,441 values that agents read, and 10,005 snapshots. 554 stale reads were excused, and each was listed. 1,938 repairs. 979 runs lost over a search's result. 1,790 open branches and 257 checked applies landed after a conflict | held |
| 3 | 99,848 runs each had one receipt. 388 started again, each from a worker with a fault. 22 were lost: 7 open branches, 2 out of attempts, 6 that lost a second worker, and **7 that no worker took** | held |
| 4 | 4,754 of 4,926 saturated windows were short | **missed** |
| 5 | 201 runs lost five times, and none a sixth. 709 waited for longer than their time limit, with no abort. Only the 31 squatters were killed for fairness | held |
| 6 | 218,884 refusals, all of the busy tenants or of one at its quota, and no refused run ran. With a majority of every role, the longest time without a commit was 1.0 s | held |

Sandboxes are the limit in this load, so the busy tenants' sleeping runs got fewer than an ideal server of commits and CPU would give them. That happens with no fault too.

| tenant | short windows | median of those | worst |
| --- | --- | ---: | ---: |
| the flood | 4,584 of CPU; 391 of commits | 39%; 76% | 20%; 56% |
| steady, which has a backlog for minutes after a fault | 2,802 of CPU; 2,444 of commits | 60%; 68% | 26%; 50% |
| the holder, whose wide commit is most of its window | 43 of CPU; 201 of commits | 73%; 75% | 63%; 8% |
| capped, just after a blackout | 2 of commits | 75% | 75% |
| the main tenant, the pulse, and the one behind reservations | none | | |

With `cpu`, the flood got 17% of its commits and 69% of its CPU around a blackout. With `commits`, the pulse got 64% while a gateway was replaced.
These counts cannot be compared with those below, where the reading differed and only the busy tenants were set against each other.

**Seven of the flood's runs did not start again**, though workers were up. Each was accepted in the second before one machine of workers was killed and another paused for 13 s.
They ended `worker_lost` after 15 s, as the promise allows. The cause was not found.

### What the trials before it found

Five more ran once each on earlier commits, with no wrong answer. `verify` passed after each.

| commit | where, load and faults | commits | short windows, and the worst share | also |
| --- | --- | ---: | --- | --- |
| `11f3163` | separate machines, `full`, the same 42, but lost machines were only stopped | 81,476 | 4,741 of 4,933; 4% | 99 runs did not start again |
| `90c6f63` | one machine, `full`, 40 of `basic` | 21,495 | 1,498 of 1,736; 4% | |
| `8358e3e` | one machine, `full`, 33 of `basic` | 13,172 | 1,163 of 1,163; 4% | |
| `8358e3e` | one machine, `cpu`, 31 of `basic` | 5,353 | 499 of 1,277; 4% | as it began, the flood landed nothing for 10 s. Later it got 52% of its CPU |
| `8358e3e` | one machine, `commits`, 2 of `changes` | 35,793 | none of 40 | it stopped, since `node remove` failed |

- **A backlogged tenant's runs seldom started again.** A restart joined the back of its tenant's queue, or was refused, and the leader killed it after 15 s. That befell 77 of the flood's 92.
  It now goes to the front (`8358e3e`).
- **A worker that was lost for good could not be removed** while its runs waited to restart. The drain saw none on it, and the removal counted them (`ab925ea`). The trial of `changes` above repeats that one, with its seed, after the fix.

With the validation of searches taken out of the real binary, `full` found 78 wrong reads in 12 s. Its other new checks were tried only on planted records.

## The check of `c2c889e`

Another model, which wrote none of the system or the audit, ran twelve trials once each: **779 faults and 631,952 commits, with no wrong answer.
Promise 4 was missed in six trials.** One of those also had a false alarm for promise 6, from a check that has since been mended. `verify` passed after each.

One trial repeated [the 69 faults below](#the-check-of-d62d9c2) on 18 separate machines, with the same rounds, seed and load, and 9 short pauses to move the leader.
The cluster settled within 4.5 s of each mending, but for the lost store, whose shards were copied elsewhere in 40 s. Eleven ran on one machine, four at a time on four cores each, under a load average
of 25 to 190. Seven of those are the usual ones. Four were added afterwards, to measure known shortfalls on this commit and to reach more sixth attempts.
Shares were then kept by an earlier mechanism, and judged by an earlier reading.

| where | load | faults | commits | promises 1, 2, 3, 5, 6 | promise 4: short windows, and the worst share |
| --- | --- | --- | ---: | --- | --- |
| separate machines | `clauses` | 69: 3 losses of power everywhere, 5 partitions, 12 bad disks, 3 machines lost for good, and others | 89,782 | held | **108 of 11,998; 35%** |
| one machine | `basic` | 201 of `basic` | 36,632 | held | none of 4,624; 93% |
| one machine | `basic` | the 3 that the audit's README names | 8,502 | held | none of 794; 92% |
| one machine | `sandboxes` | 203 of `rough` | 35,714 | held | none of 8,783; 80% |
| one machine | `sandboxes` | `-calm 9.9s -strike 'kill:leader pause:worker-1 3s'` | 2,708 | held | none of 275; 97% |
| one machine | `commits` | 17 of `changes` | 208,995 | held | none of 3,820; 91% |
| one machine | `commits` | 61 of `basic` | 190,163 | held | **173 of 3,460; 17%** |
| one machine | `cpu` | 61 of `basic` | 5,441 | held | none of 3,227; 81% |
| one machine | `cpu` | 60 of `basic`, seed 15 | 7,192 | held | **46 of 3,810; 75%** |
| one machine | `cpu` | `-calm 9.9s -strike 'kill:sequencer-1,sequencer-2,sequencer-3 5s'` | 907 | held | **72 of 361; 0%** |
| one machine, 18 workers | `neighbours` | 40 of `basic` | 19,306 | held | **143 of 3,377; 38%** |
| one machine, 18 workers | `clauses` | 61 of `basic` | 26,610 | held | **143 of 4,449; 36%** |

| promise | on separate machines | in all twelve | result |
| --- | --- | --- | --- |
| 1 | Receipts, the watcher, the final log and the model agree on 89,782 commits, and so do 36 replicas | The same in each | held |
| 2 | 79,723 values that agents read, and 9,840 snapshots. 674 stale reads were excused, and each was listed. 194 repairs | 245,384 values and 41,577 snapshots | held |
| 3 | 101,599 runs each had one receipt. Each of 4,074 lost runs was on a worker with a fault | 669,356 runs, of which 21,262 were lost | held |
| 4 | The flood was short in 108 of 11,998 windows. The steady tenant's worst was 83%, and that of the tenant behind reservations 85% | 685 of 48,978 windows were short. None of 5,754 was short behind a reservation | **missed** |
| 5 | 6 runs lost five times, and none a sixth. 800 waited for longer than their time limit, and none was aborted or killed for it | 144 runs lost five times, and none a sixth | held |
| 6 | 129,920 refusals, all of the busy tenants or of one at its quota. With a majority of every role, the longest time without a commit was 1.7 s | 650,869 refusals, and no refused run ran. 1,383 runs met the read quota. The longest such time was 3.4 s | held; one false alarm, gone when the record was judged again |

Promise 4 fell short in these ways. Only the last wave is new.

| kind | where | worst share |
| --- | --- | ---: |
| a shard has no majority | separate machines, `neighbours` and `clauses`, once each | 35% |
| the last wave before a blackout | Separate machines. Two windows held only the last second of commits, and the flood had 15 of a share of 20 | 75% |
| the first waves after a blackout or stall | Three times each with `neighbours` and `clauses`, and once with `commits`. The worst was 14 commits of a share of 21. One window held two blackouts, and 79 of a share of 105 | 68% |
| a window ends in a stall | Four times with `commits`. The worst window held the stall and less than a second before it | 17% |
| new runs cannot arrive | With `commits`, a gateway was paused as a sequencer lost power. The steady tenant landed 49 in two seconds, and the flood 1,905 from its backlog. The wait for [stranded runs](stranded-runs.md) covers only sandboxes | 75% |
| a tenant is kept from one worker | `cpu` with seed 15, under four faults at once, as [before](shares-under-faults.md) | 75% of CPU |
| a flood begins with no leader | `cpu`, with three sequencers killed as it starts | 0% of CPU |

On separate machines the two kinds that `ce799c8` and `ae678d8` aimed at did not recur: the steady tenant had 77% and the held one 78% on `d62d9c2`.
The trial of `rough` passed with nothing to spare, at 80% for the flood.

**The false alarm.** With `cpu` and seed 15, `check` reported that a run had read past its quota of 20 keys. The run lost two conflicts. Its attempts read the same 7, 7 and 8 files,
and the third ended `read_quota`, naming the shell. `checkEnding` added those up to 22, though the run had read only 8 different files. It now judges each attempt by itself, a change that
[another model reviewed](#changes-to-tests-reviewed). The saved record was judged again, with no new trial: the alarm is gone, and the rest of the report is the same, with its 46 short windows.
The promise speaks of what one run may read, and the product counts each attempt afresh. So attempts that read different paths can together read six times the quota, which no trial tries.

**The audit now seldom reaches a sixth attempt.** On separate machines 6 runs did, against 127 on `d62d9c2`. The duels are built to lose four times before they reserve. Since `79ad783` a run in a saturated
cluster reserves after three losses, and 379 of 560 duelling runs stopped there, against 80 of 622. No check fails if no run gets that far.

## The check of `d62d9c2`

Another model, which wrote none of the system, ran it once on separate machines: **69 faults in 9 minutes and 93,798 commits, with no wrong
answer. Promise 4 was missed in five episodes.** `verify` passed for all 36 replicas.

Five sequencers and four stores each had a virtual machine of one core. Two gateways and the client each had one of two cores, and 18 workers
shared six more. Workers had no cgroups, and reached the leader only through the gateways: 3,405 packets in 3 s, and none directly. The load was
[`clauses`](#the-finer-clauses). A throwaway script struck 24 fixed rounds, and one fault could hit a minority of every role at once.

| count | fault |
| ---: | --- |
| 4 | power loss: three times of every node, two of them with a lost disk, and once of a minority of every role |
| 5 | partitions: one whole, two one-way, and two that parted the gateways from the leader or from six workers |
| 13, 13 | pauses of up to 16 s; kills, among them both gateways for 16 s |
| 4, 2, 2, 4 | disks that were full, empty, damaged, or an old copy |
| 1, 1, 2 | loss of 20%; delay of 40 to 60 ms, with repeated and reordered packets; slow disks |
| 15 | clock jumps of a minute to a day |
| 3 | a store lost for good, and then the leader with a machine of three workers. The store's shards were copied elsewhere in 37 s with no operator |

Another 14 short pauses of the leader, to move it to a chosen machine, are not counted.

| promise | what was checked | result |
| --- | --- | --- |
| 1 | Receipts, the watcher, the final log and the model agree. But for the lost store, the cluster settled within 4.0 s of each mending | held |
| 2 | 87,832 values that agents read, and 11,962 snapshots. 735 stale reads were excused, and each was listed. 182 repairs | held |
| 3 | 106,593 runs each had one receipt. Each of 4,142 lost runs was on a worker with a fault, so the loss of both gateways killed none | held |
| 4 | Both busy tenants' commits in 11,859 windows, and those of a tenant behind reservations in 4,682 | **missed: 164 windows of the busy tenants, and three episodes behind a reservation** |
| 5 | 127 runs lost five times, and none a sixth. 814 waited for longer than their time limit, and committed with no abort | held |
| 6 | 127,301 refusals, all of the busy tenants or of one at its quota. With a majority of every role, the longest time without a commit was 1.7 s | held |

These ran once each on four cores of one machine, whose load average was between 30 and 540. `verify` passed after each, and no read was wrong.

| commit | load and faults | commits | result, and the worst share |
| --- | --- | ---: | --- |
| `8f31854` | `neighbours`, 18 workers; 43 of `basic` | 22,290 | **a refused run was accepted; 112 of 3,162 windows short, 33%** |
| `8f31854` | `clauses`, 18 workers; the 69 above, without real power loss, loss, delay, slow disks or clock jumps | 77,630 | **a refused run was accepted; 1 of 11,106 windows short, 79%; the held tenant 73%** |
| `8f31854` | `basic`; the 3 that the manual names for `-strike` | 10,629 | held; 93% |
| `d62d9c2` | `commits`; 17 of `changes` | 267,477 | held; 95% |
| `d62d9c2` | `sandboxes`; 203 of `rough` | 35,027 | held; 81% |
| `d62d9c2` | `basic`; 202 of `basic` | 39,434 | held; 88% |
| `4225024` | `sandboxes`; the leader killed and a worker paused as the flood starts | 2,923 | held; 97% |
| `4225024` | `clauses`, 18 workers; 63 of `basic` | 31,478 | **130 of 4,817 windows short, 29%** |
| `d9ff4ff` | the first again, after its fixes; 44 of `basic` | 21,637 | **217 of 3,440 windows short, 24%** |
| `0c84022` | the second again, after its fixes | 76,672 | **119 of 11,280 windows short, 50%; the held tenant 79%** |

### What it found

**A refused run could be accepted afterwards, against promises 3 and 6.** A worker sent its call through a second gateway, was refused, and told the
client. The first copy reached the leader later: by 0.3 s under packet loss, and by 15 s from a paused gateway. Nobody executed that run, and it held a place in its tenant's
quota until its worker restarted. `4c5248f` mends it. `d62d9c2` still had the bug, and the separate machines did not show it.

Promise 4 fell short in five ways.

| kind | what happened | worst share |
| --- | --- | ---: |
| a shard has no majority | The flood writes to that shard and lands nothing, while the other tenant goes on | 24% |
| new runs cannot arrive | The gateways are down, or one is paused as the leader dies. A tenant with no backlog soon has no run at the workers. Afterwards the flood's backlog starts about a second before that tenant's requests come | 55% |
| a holder beside an election | The holder is killed after it has held back 53 to 91 commits, where about 30 are a tenth of the window. The inferred causes are that a new leader watches for a second before it judges, and takes a burst after a stall for the usual rate. `f625a6b` and `8e4f0ac` address those. One episode of three was left, at 79%, beside two short stalls | 73% |
| first wave | After a blackout, on an overloaded machine, the first second's commits were 12 of the flood's and 3 of the other's | 63% |
| rounded shares | On workers with two slots, weights of 2 and 1 got a slot each, which was most of the cause. `a6e41d5` mends that | 73% |

Mending the last uncovered the second: the steady tenant's own backlog had kept the workers busy.

### The finer clauses

The load `clauses` covers what no outside check did. Each bug here was planted in the real binary, several at a time, and found in 30 s with no faults.

| planted bug | the audit |
| --- | --- |
| a file that is only given to `stat` is not validated | 1 wrong size, 7 wrong modes |
| a context range is not recorded; a mailbox's listing does not conflict with sends | 6 wrong reads of each |
| a tolerant reader passes a replacement | 9 wrong reads |
| receipts list no excused read | 36 unlisted |
| equal changes to one line merge | 33 wrong reads |
| an item of a changelog is sometimes dropped; a renamed directory leaves its file behind | 12 and 30 wrong snapshots |
| `--max-attempts` is ignored | 16 runs with an attempt too many |
| waiting is under-reported; it uses up the time limit | 56 short reports; 60 runs killed |
| the quota of live runs is one too high | passed 47 times |

## The check of `8874bf6`

A second model, which also wrote none of the system, ran it once on `8874bf6`: **205 faults in 12 minutes and 59,213 commits, with no
violation.** `verify` passed for all 36 replicas.

The 14 nodes below each had a virtual machine of two cores, and the client had a fifteenth. The load was `sandboxes`. Power loss, partitions,
loss, delay and slow disks came from outside the nodes' programs; a power loss killed them without closing connections and dropped
unsynced writes. Clocks were really set. `faults` cannot drive such machines, so a throwaway script drew rounds like its own, and waited
for the cluster to settle after each.

| count | fault |
| ---: | --- |
| 47 | power loss: of one node, of a minority of every role, of too many of one role, five times of every node at once, once of those with slow disks |
| 34 | partitions: 8 whole, 18 one-way, 8 from half of the peers |
| 31, 24 | pauses of up to 17 s; kills |
| 11, 7, 7, 6 | disks that were full, empty, damaged, or an old copy |
| 11, 6, 3 | loss of 5 to 40%; delay of 20 to 173 ms; slow disks |
| 15 | clock jumps of a minute to a day |
| 3 | a store, the leader and a worker lost for good, in turn. The store's shards were copied elsewhere in 37 s with no operator |

Up to five ran at once, and 43 hit the leader. Another 38 short pauses of the leader, to move it to a chosen machine, are not counted.

| promise | what was checked | result |
| --- | --- | --- |
| 1 | Receipts, the watcher, the final log and the model agree. The cluster settled within 3.4 s of each mending | held |
| 2 | 76,542 values that agents read, and 12,926 snapshots | held |
| 3 | 64,988 runs each had one receipt. Each of 2,353 lost runs was on a worker with a fault. The worker that never returned had its 77 receipts within 9.7 s | held |
| 4 | Both busy tenants' commits, in 14,157 windows | held, **with nothing to spare**: the flood's worst was 80%, and the steady tenant's 83% |
| 5 | 247 runs lost five times, and none a sixth | held |
| 6 | 284,249 refusals, all of the two saturating tenants; 546 runs stopped by the read quota. With a majority of every role, the longest time without a commit was 3.1 s | held |

Five trials ran once each on one machine, on the same commit. None had a wrong answer, and `verify` passed after each.

| load | faults | commits | short windows, and the worst share |
| --- | --- | ---: | --- |
| `basic` | 204 of `basic` | 41,819 | none of 5,362; 86% |
| `sandboxes` | 203 of `rough` | 34,940 | **5 of 8,623; 79%** |
| `commits` | 17 of `changes` | 218,953 | none of 3,962; 87% |
| `cpu` | 61 of `basic` | 5,073 | **314 of 3,168; 0%** |
| `basic` | 3 named by `-strike` | 9,583 | none of 797; 93% |

**Promise 4 did not hold under every fault and load:**

- With `cpu`, the steady tenant got no CPU in some windows inside a 14 s loss of three sequencers. Its agents had finished and could not commit, while the flood's went on. Six more
  runs of windows were short under other faults; the flood's worst was 43%.
- With `commits`, the steady tenant asks for less than its part. It gets all of that until a stall, and the window that ends in the stall is short. A stall of 2.5 s is enough.
- With delay on every node and two power losses, the flood got 79% of a share of under 30 commits.

These trials came just before, and each ran once. None had a wrong answer, and `verify` passed after each.

| commit | where | load and faults | commits | result |
| --- | --- | --- | ---: | --- |
| `0617375` | one machine | `commits`; 17 `changes` | 218,692 | held, by the lenient rule for shares; one window was short when taken whole |
| `a37cdb1` | one machine | `sandboxes`; 203 `rough` | 36,158 | **73 of 8,676 windows short, the worst 73%**, once the audit's dating was mended, and one false alarm about a receipt; see [below](#changes-to-tests-reviewed) |
| `fca3e89` | one machine | `basic`; full disks on workers and gateways, and pauses of 17 s | 15,640 | held |
| `fca3e89` | one machine | `cpu`; `-faults 60` | 6,646 | **A tenant within its share was refused four times**, while its backlog from an outage drained; `1218c66` mends that. 239 of 2,931 windows short |
| `6623912` | one machine | the same | 6,079 | no such refusal; **179 of 3,273 windows short** |
| `c9e1e75` | separate machines | `sandboxes`; 24 faults | 8,309 | held |
| `6a9c5a4` | separate machines | `commits`; 49 faults | 242,879 | **199 of 3,935 windows short, the worst 34%**, all ending in a stall. A worker's disk stayed full for the last two rounds: power loss undid the script's unsynced deletion of its filler |

## What was done to the cluster

Five sequencers, four stores, two gateways and three workers, made with `init` and `serve`, with no cgroups and 12
sandboxes on each worker. Each had its own ext4 on a loop device.

| | |
| --- | --- |
| load | 12 shell agents at a time, through the mount and the socket: transfers, read-then-append lists, phantoms, 40-file commits and their readers, imports, bodies over 1 MiB, merged appends and keys, counters, context, mailboxes, reservations, repair, dry run and apply, crashes, kills, time limits, repeated ids, and pairs that drive each other to a sixth attempt. Also 20 tiny runs a second, a snapshot reader tied to each gateway, a watcher, and two tenants of equal weight that offer 20 and 100 runs a second |
| faults | SIGKILL; power loss that drops unsynced writes, on one node or all; pauses; partitions that are whole, one-way or from half of the peers; 5 to 40% packet loss; full disks; empty disks; old copies; garbled, shortened or deleted files |
| overlap | Up to five at once, held for up to 13 s. A quarter of the rounds take out a majority of some role. One disk is lost at a time, sometimes during a blackout |

## Results of the basic trial

Commit `1b3ae01`, two clusters side by side with the fresh seeds 1514 and 1515, run once: **305 faults and 71,143 commits,
with no wrong answer. Promise 4 was missed, so both trials exit 1.** `verify` passed on both, for 36 replicas each.

The faults were 55 power losses, 34 pauses, 29 kills, 96 partitions, 25 of packet loss, 19 full disks, 19 damaged ones,
18 old ones and 10 empty ones. Every promise was checked under all of them, and under the whole load.

| promise | what was checked | result |
| --- | --- | --- |
| 1. Saved once acknowledged | Receipts, the watcher and the final log agree on every version. The final workspace equals the model's. Each node came back, and each replica caught up, within 90 s | held |
| 2. Reads were current | 96,348 values that agents read and 15,712 snapshots equal the model's at their versions. No fork or read was older than a version already known. No losing attempt saw half a commit. Only files with a rule were excused | held |
| 3. One receipt | 96,999 runs each had one receipt, the same when asked again or sent again. Those that did not commit left nothing. Each of 23,080 lost runs was on a worker, or an importing gateway, that had a fault. The longest wait was 108 s, under a flood | held |
| 4. Fair shares | Commits of the steady tenant against the flood, in 7,713 sliding windows, the flood's start and every outage included | **missed in 135 windows, in three episodes; the worst was 62%** |
| 5. Five aborts | 300 runs lost five times, and none a sixth | held |
| 6. Backpressure and partitions | 133,477 refusals each named a quota and a time, went to a tenant over its share, and left no run. With a majority of every role, the longest time without a commit was 3.0 s | held |

**Promise 4.** In two episodes both gateways were down. No new run could arrive, the steady tenant's short queue ran
out, and the flood's long one went on committing. The third came after a blackout, when a window held only the first wave of
commits. On `2cd52b9` a share also fell to 70% with no outage, while a gateway was cut off from a worker that still had the
flood's backlog. The rule was left as it is.

## What earlier trials found

| commit | seed | faults | commits | wrong answers | stalls over 5 s | runs of windows under 80% of a share |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `7e0a9ef` | 2 | 203 | 37,220 | 0 | 1 | 8 |
| `57df61e` | 2 | 130 | 19,631 | 0 | 1 | 1 |
| `57df61e` | 3 | 132 | 25,975 | 0 | 2 | 2 |
| `8297fd0` | 4 | 111 | 24,838 | 0 | 0 | 2 |
| `2cd52b9` | 2, 3, 4 | 395 | 92,406 | 0 | 0 | 7; the worst was 50% |

- **A leader that the gateways could not reach, but that kept its majority, stopped all reads and new runs** until the
  network was mended. Cutting just those two links gave a stall of 16.0 s. With `ca31299`, in which followers pass calls
  on, the same cut gave 1.1 s.
- **A flood that reached a restarted worker first took all its sandboxes**, and the other tenant got 64% of its share.
  `742262d` lets it draw level.
- **Runs that wait for a shard commit in a burst when it returns.** When only the flood's shard was out, the other tenant had
  62% of its share in a window that held the burst. With `2cd52b9` a run keeps its sandbox's slot until it has staged.
- The manual gave the wrong bound for the `sandboxes` quota, and said that `chaos` checks all six promises.

## Does the audit find bugs?

Its unit test plants faults in a record, and each is found. Two bugs were planted in the real binary:

| planted bug | the audit | `verify` |
| --- | --- | --- |
| the log is synced only every 200th time; one blackout | 127 violations of the history, 229 of receipts, 118 of real-time order | failed too |
| a listing is not recorded as a read | 11 agents saw a phantom, and 24 snapshots differed | passed, since it has only the recorded reads |

Builds that never synced the log, or bodies, did not settle after one blackout.

**Wrong guesses.** The stall rule first counted every commit, and so missed the 16 s stall while the flood's backlog
drained; it now leaves the busy tenants out. Random contention never took a run past four aborts, so duels were added.
Both changes made the check stricter. No limit was loosened.

## Is `chaos` as strict as the promises?

Not for promise 4. It judges no window of a fault trial, though the promise says any window, and every shortfall above
happened under a fault.

For promise 5 it was stricter than promised: a holder may be killed to protect a share, and `chaos` failed every such run.
Since `e511950` it accepts that only for a run on the worker that the fault struck, and asks the same of `worker_lost`. That is
looser than before for the first and stricter for the second, and both are at least as strict as the promises. It does not
check that the holder really cost another tenant its share.

`742262d` changed `TestAFloodLeavesOthersTheirShare` to expect 8 slots in place of 6. That is as strict: the count is still
exact, and higher. But 8 is the cap of twice the capacity, so in that first wave a tenant of weight 3 has half of the slots.

## Why shares fell short

`faults -strike` makes chosen faults, and `audit timeline` shows each tenant's commits by second and worker. On `9ef6d48`, seed 1514
gave 2 short windows of 1,350 in 62 faults, and chosen faults gave the rest at will.

| kind | fault | what happened | worst share |
| --- | --- | --- | ---: |
| unequal backlogs | one or two workers cut off from the gateways, or both gateways down | Each worker had accepted 256 flood runs and about 25 steady ones. The steady ones ran out in 4 s, and the flood then had every sandbox | 19% |
| first wave | 3 of 8 blackouts | The flood's retries reached the restarted workers first. The wave ended 32 to 32, but a window's edge cut it at 33 to 11 | 51% |
| one tenant's shard | two stores down | The flood's directory was on a shard with no majority. It got nothing for 6 s, and the basic load judges only the other tenant | not judged |

The first kind shows only early in a trial, since the steady tenant's own backlog grows until it hides it. On `a14ca00`, one trial with two
workers cut off, both gateways down and two blackouts had no short window under those faults.

## The wider audit

The mixes `rough` and `changes`, and the loads `sandboxes`, `commits` and `cpu`, were added beside the basic trial, which draws the same
faults and runs from a seed as before. Each trial here ran once, on four cores of a shared machine. None had a wrong answer.

| commit | load and faults | commits | result |
| --- | --- | ---: | --- |
| `9ef6d48` | `commits`; delay, clock jumps, failed and slow syncs, dead disks | 93,473 | held, with the rule for shares below; worst share 94% |
| `9ef6d48` | `cpu`; a node of each role replaced | 4,490 | held, likewise; worst share of CPU 85% |
| `d19bcc3` | `sandboxes`; 106 `rough` faults, seed 21 | 20,442 | **34 of 4,820 windows short, the worst 76%**, for the flood, while stores' syncs were unequally slow |
| `d19bcc3` | `commits`; 7 of the 9 `changes`, seed 22 | 308,488 | no run lost, worst share 98%. **A removed gateway that still ran joined again**, and was then `down` for good; `d6f56bc` refuses it |
| `a14ca00` | `basic`; a worker replaced | 11,957 | **100 of 1,474 windows short, the worst 72%**: 125 parked commits of the flood landed at once as the drain ended |
| `a14ca00` | `cpu`; a gateway replaced | 1,331 | held; worst share of CPU 81% |

**Options.** This kernel has no netem, so delay goes through two tunnel devices. `libfaketime` does not reach a static Go binary, and a time
namespace does not move the wall clock, so clock jumps use a build overlay on `time.Now`. CPU use comes from the kernel's counts, which each agent prints, since
a receipt is the system's own account.

**Wrong guesses.**

- Taking a window whole, as the basic load does, failed 146 windows in which a tenant got all that it asked for until nobody got anything, or which ended just
  after the flood began. So in these trials the new loads owed a tenant its part of each 100 ms's deliveries, as far as it had asked by then. [That was too lenient](#changes-to-tests-reviewed).
- The job that writes outside its prefix wrote `0` to an account, and twice committed, when the balance was 0. It now writes what is never there.
- `slow-power` first let a disk have syncs of 50 ms, and that one node saved what a planted bug lost on the others. Its syncs now take 200 ms or more, and all nodes die before any disk stops.

The unit test plants 29 faults in a record. These bugs were planted in the binary:

| planted bug | trial | the audit |
| --- | --- | --- |
| CPU weights are not applied | `-load cpu` | 161 windows short, the worst 68% |
| sandboxes are shared by the cube of the weight | `-load sandboxes` | the flood got 32% of its share |
| the read quota is ignored | the same | 21 runs committed past it |
| a worker exits at once on SIGTERM | `restart:worker-1` | 204 lost runs |
| `node remove` does not wait for the drain | `replace:worker-1` | the change failed, since the leader refused it |
| the leader's timers follow the wall clock | `clock-jump:leader 1s` | 867 runs ended for no reason of their own |
| the log's sync is waited for only 30 ms | `slow-power:sequencer 3s` | 2,474 violations of the history, once the fault was made harsher as above; three runs before that passed |
| the log ignores a failed sync | `failed-sync:sequencer 3s` | the record has 186 versions acknowledged twice. Runs hung, and the trial was stopped after 7 minutes, before `check` |
| a heartbeat gives up after 60 ms | `delay:worker 13s` | **passed**: no run was lost, so no planted bug has yet shown what only delay can find |

## Changes to tests, reviewed

A second model, which wrote neither the system nor these changes, judged each against the promises.

| change | verdict |
| --- | --- |
| Shares in steps of 100 ms, for the new loads | **Right only for the flood's first windows**, where idle time earns no credit. Elsewhere it was looser than the promise, which takes a window whole: it forgave every window that ends in a stall. The whole window is judged again, and `check` counts the short ones that steps would forgive |
| The trespasser writes `limited` in place of `0` | Right, and stricter. The manual says that a rewrite with the same bytes is a read, so the old job sometimes did nothing forbidden |
| `TestAFloodIsRestrainedOnlyWhileOthersCommitSlowly` looks after 40 ticks in place of 200 | Right for the new design, which gives up on restraint after 135 ticks if no commit gets faster. Stricter about how soon it starts, but no longer showed that restraint which helps goes on. `TestRestraintThatHelpsLasts` now does |
| The queue in `TestAFloodTakesOnlyWhatIsLeftUnlessServedInOrderOfArrival` is bounded by `open` in place of `seats` | **Looser.** The controller sets `open` itself, and a build that always doubles it passed. Since `bb16f49` the bound is the seats again, and double only for FIFO |
| `storetest`'s `Start` waits until the store listens | Right, and as strict. It waits for the port and not for readiness, so a store that answers too early is still caught |

It made two changes of its own to the audit, and the model that led the work found both right and as strict, which was wrong for the first:

- **The three minutes for a receipt run from the last refusal** (`b5831e4`). A request had been refused for 132 s, and was given up 48 s after its acceptance; it then committed.
  On the separate machines 49 of the busy tenants' runs took over three minutes from their first request, and none took over 65 s from its last refusal.
  A later review found this looser: a gateway can refuse the resend of a run that was already accepted, as it did about 200 times in that record.
  `check` now also fails a receipt that comes over three minutes after acceptance. The saved record of the separate machines passes that, with no new trial.
- **A commit is dated no earlier than those before it were sent** (`fca3e89`). A leader's clock that was a minute slow had moved the commits of runs that waited longer than
  that, which showed as a share of 38%.

A fourth model, which wrote none of them, judged every change to an existing test or checker from `63ae69d` to `1d3df81`.

| change | verdict |
| --- | --- |
| `power` kills the node and then stops its disk (`f03f9ae`) | **Right, and as strict.** A machine without power cannot hear a sync return, and the old order let it. Repeated on one busy core, the plain loop was told of success for lost bytes in 828 of 3,274 trials under the old order, and in none of 3,283 under the new. All unsynced writes are still dropped. That the lost commit had this cause remains [an inference](#a-lost-commit-that-the-harness-caused) |
| `dead-disk` pauses the node until its calls have returned (`f03f9ae`) | **Looser, for a sound reason.** No sync is in flight any more when the disk dies, so none fails after losing part of its bytes. `failed-sync` returns the error, but leaves the bytes in the page cache until its power loss. The old fault also tried, by accident, a single disk that lies, which the log is meant to withstand |
| The audit excuses kills for fairness of `squat` and `broad`, and `live_runs` refusals of the capped tenant (`e599d34`) | Right, and as strict. Only the new load has those jobs, and it has checks of its own for them. The other loads still get 12 slots on each of three workers |
| `TestPlacementFollowsCoresAndPassesOverAWorkerThatRests` wants one run on a worker that is behind, in place of none | Right for the new design, and as strict: the count is exact, and the first two runs must avoid that worker |
| `TestHostFilesAreOutOfReach` allows one writable `/proc` in place of two | Right, and stricter |
| `TestRealGroups` makes the groups before it reads their weights | Right, and as strict. It also checks that a weight alone makes none |
| Other tests check `memory.high`, `cpu.max`, the time levelled, the audit's `fold`, and more shapes of directory in a git export | Stricter. Nothing was taken away |
| The figure for the command line's start times `run --help` in place of `--version` | It asserts nothing, but the two figures cannot be compared |
| The simulation's snapshot has `Current` and `Listed`; names and arguments change in the checker and five tests | As strict. But its `Listed` answers only for directories, so the simulation never takes a file from a listing. `internal/store` compares those with lookups |

Reading the same commits, it found two faults in the product. Each now has a test that failed without its fix.

- **A large commit killed its own tenant's holders**, on their sixth attempt too, though only another tenant's share excuses that (`e8b92bc`).
  A test asserted the kill. Its two holders now belong to another tenant, with the same assertions.
- **A run that waited for a slot could fork before its acceptance** (`86d1244`), if a deposed leader answered its check. This was shown with a fake leader only.

A fifth model judged the rest, up to `8be2fbd`. Only one line of an existing test changed, and `audit/` did not change.

| change | verdict |
| --- | --- |
| The two holders that `TestALargeCommitPassesHoldersOnceTheClusterIsSaturated` expects to be killed belong to another tenant (`e8b92bc`) | **Right, and as strict.** The old test required a kill that promise 5 forbids. The new one fails if another tenant's holder is spared after four losses, or after five. With the fix undone, `TestALargeCommitKillsNoHolderOfItsOwnTenant` fails |
| `TestSharesOutrankReservations` has two more cases, and eight tests are new | Stricter. Nothing was taken away |

The model that checked `d62d9c2` judged those from `8f31854` to `6378b6d`, but for its own to `audit/`, which only add checks and options.

| change | verdict |
| --- | --- |
| The benchmark's checker credits a tenant over its share with its part of all attempts (`d62d9c2`) | **Looser, and within the promise**, which charges failed attempts to their tenant. It passes windows that failed before: one history has 56% by commits landed, and 100% by attempts. Its author reports that the old product still fails it. **Since undone**, with the next row, because a replacement must be as strict |
| It excuses such a tenant only where two thirds of its attempts failed, in place of half | Stricter. Any such excuse is still looser than the promise |
| It dates an aborted attempt's CPU by the commit that it lost to, and counts a killed run's (`063731c`) | Right. The first only moves time between windows. The second is an estimate, and can credit an attempt that was stopped early with too much |
| The model counts a wide run as late only until the load ends (`1ab7e1c`) | **Looser**, but it asserts nothing. Its figures cannot be compared with earlier ones |
| A holder with four aborts is aborted by a large commit, and then lands, in place of being killed (`79ad783`) | Right, and as strict. It can still spare an abort, so promise 5 allows no kill |
| A run that only reads a file reserves after three losses, in place of two (`319a547`) | Right for the new design, and as strict: both counts are exact, and a writer's is unchanged |
| Tests skip by asking the machine, and not when the code under test fails | Stricter. Of the tests of sandboxes, cgroups and the mount, only one that needs cgroup v2 skips here |
| The fake cgroups' caches are all file pages (`26d1bbd`) | As strict. No expected eviction or limit changed |
| `backwards` takes a callback; the table of slots has another case; the fake agents of the tests of absence are always working | As strict. Every old case keeps its expectation |

The model that checked `c2c889e` judged those two changes to `audit/`, and all from `6378b6d` to `d34ef83`.

| change | verdict |
| --- | --- |
| The load `clauses`, and the checks of excused reads and of live runs (`1506f8f`) | **Stricter.** The other loads draw the same runs, and their policy gains three rules for files that they never create. The two new excuses apply only to the new jobs. One is wide: any fault anywhere excuses a waiting run that is killed at its time limit, or that reports too short a wait. So those two clauses are judged only between faults. On separate machines no such run was killed at its limit |
| `faults` gains `-calm`, and two files are split (`6ee66a7`) | As strict. But for imports, the only lines that differ are the flag and its use, and the default is the old 20 s |
| A test of the leveller calls `backlogged` directly (`d34ef83`) | As strict. That is the whole body of the method which it called before, and whose removal is the only change to the product after `c2c889e` |
| Seven new tests, of `doctor`, of stranded runs and of a squatter across elections | Stricter. No expectation changed. With the fixes undone, the squatter's test and the four of a waiting backlog fail |

Another model, which did not write it, judged the change that followed that check's false alarm.

| change | verdict |
| --- | --- |
| The audit holds each attempt's reads to the read quota, in place of their sum | **Right, and as strict for the files that a run reads.** Every attempt of that job reads the same files in the same order, so the longest has read all that the run did. Only files read again no longer count. One new case fails with the change undone, and the other with a check of only the last attempt. Both checks count files, where the product counts keys and stops this job after 8 files. So an attempt that read 9 to 20 passes, which the sum could catch only by the chance of a retry. None in the saved record read more than 8 |

A model that wrote none of them judged the fault tests and checkers that changed after `eb55a06`.

| change | verdict |
| --- | --- |
| Two tests of removing a voter, in place of the case that first showed the lost commits | **As strict.** The first case waits for a removal that is now rightly refused, and fails there. With both halves of the fix undone, all three fail. With either half undone, one of the new two does |
| The simulation takes a run's output from the log once the stores have freed it | **Was looser; tightened.** It fails if output is freed above the horizon. But output that the log lacked too left the run's reads unchecked, and is now a failure |
| A planted bug gets 100 seeds of its own story, in place of the first 300 of any | **Was looser; tightened.** Those seeds reach past the ones that the real code is tried on, so the symptom could have been a real bug's. The seed that catches a bug must now pass without it |
| `TestALostWorkersRunsAreKilled` starts a new id after the fenced one | As strict. A fenced acceptance is now final, and no assertion changed |
| `chaos` allows a restart during a worker's fault | **Was looser; tightened.** Any worker's fault excused it, where a lost run had needed one on its own. It now needs that too |
| The audit allows a seventh attempt after a lost worker | As strict: that worker must have had a fault, and five aborts remain the limit. Now also each attempt must be explained by an abort or that one loss |
| The 800-file commit that dies at each step writes 1 KB a file, and asks for one attempt | As strict. It is staged as before, and no restart can hide what a lost attempt left. It does not try small rewrites, which the audit's wide runs do |
| The simulation's sixth attempt is one after five aborts | Stricter. A restart no longer counts toward it |
| The audit's `damage` inverts a sector, in place of filling it | As strict, with the same odds of each harm. It no longer spends a turn on files that were set aside |
| One judge of shares, in place of the audit's two checks | **It follows the promise's text, which changed.** It excuses outages and late shares, which the old checks did not. It judges every tenant on both resources, where they judged three on one each, and it fails far more windows. The old planted faults are all still found. The audit takes an outage to bar every tenant, which is looser than the text when only some shards lack a majority |
| It counts an attempt that lost within its tenant as a commit received | Within the text, which counts such attempts as received. It is not only a leniency, since it raises what others are owed. With it or without, 4,741 windows were short in the trial of `11f3163` |
| It takes CPU as the fuller resource when capacities are unknown | **A guess, and looser where commits are the fuller:** it may then excuse a queued tenant's commits. The audit gives no capacities. The opposite guess failed 4,559 of those windows, in place of 4,741 |
| It lets a tenant lack one run's CPU, up to 0.1 s | The text speaks of a unit only beside commits. Without this, 4,749 windows were short |
| The tests of levelling, pacing, absent tenants, slots and stranded runs went with their mechanisms | Most asserted only those mechanisms, such as throttling in an outage. The tests of a sixth attempt, of plain retry and of the client's start have successors. **One promise lost its test,** that a large commit kills no last attempt of its own tenant. That is back, and fails with the rule undone |
| The model's test of shares beside floods and faults takes their place | **Looser.** It asks 75% of one mix, which gets 77%, and leaves out wide runs and floods that conflict with others. No unit test now keeps a tenant's CPU while a fault keeps it away |

## A lost commit that the harness caused

`faults -seed 7 -faults 60 -load cpu` on `63ae69d` lost version 5769. Four sequencers lost power in turn, and then the leader's disk was emptied.
A third model, which wrote none of the system, judged the fault to be wrong.

- `power` shut ext4 down and then killed the process. A plain loop of appends and `fdatasync` under that order was told of success for lost bytes in 17 of 992 trials,
  and in none of 991 when it was killed first. The promises assume disks that honour syncs.
- The commit was decided 12 ms after the fault began, while the disks were being stopped. One sequencer lived long enough to log a write error.
- Its entry survived on one follower. With the leader, that is two of three acknowledgements, so one false sync explains the loss.
- The log releases an acknowledgement only after its sync has returned with no error. A bug in recovery that drops a synced tail would leave the same logs, and
  the disks were not kept, so the cause is inferred. It would have no reason to strike only inside those milliseconds.

`power` now sends SIGKILL and stops the disk at once, without waiting for the exit, so a sync in flight is still cut. `dead-disk` had the same flaw. It now pauses
the node until no thread is in a call, stops the disk, and resumes it. So it no longer fails a sync midway, which `failed-sync` does. `slow-power` and `failed-sync` already killed first.

| planted bug | `-strike` | new faults | old faults |
| --- | --- | --- | --- |
| the log is synced every 200th time | `power:all 1s` | 16 violations of the history | |
| the same | `dead-disk:sequencer 1s` | 1,237 | |
| each sync is started and not waited for | `slow-disk:sequencer power:all 1s`, twice | 17 | **missed** |
| the same | `slow-power:sequencer 3s` | **missed** | |
| one sync at a time runs behind the acknowledgements | the same | **missed** | **missed** |
| the same | the same, four times | 15 versions acknowledged twice; stopped before `check`, since the stores could not go on | |

Each ran once. One blackout catches an early acknowledgement only by chance: it has to fall after the last sync of every sequencer.

## Neighbours and relays

The load `neighbours` and `-workers` were added beside the other trials, which draw what they did before. Both trials were
`-load neighbours -workers 18 -seed 7 -faults 40`, on four shared cores of a machine whose load average was over 100. Neither had a wrong answer, a refused resend or
anything left in a sandbox, and `verify` passed. **Both exit 1.**

| commit | commits | resends during refusals; used sandboxes | what failed |
| --- | ---: | --- | --- |
| `208a903` | 18,083 | 1,168; 308 | The steady tenant got 67%, in 150 of 3,613 windows. Two of three episodes held a second with about 50 of the flood's commits in place of 14. The held tenant got 77% once, in a stall in which none of its commits was parked |
| `1d9115f` | 17,846 | 1,047; 394 | The steady tenant got 75%, in 18 of 3,454 windows, all beside blackouts. A holder was killed for holding back 11 commits, when the manual said 20 |

Three shorter trials on `1d9115f` ran over loopback, with kills, pauses and lost disks only. Two passed. In the other the steady tenant got 78% beside a blackout, and
**a wide run was killed for fairness after holding back 4 of about 260 commits**, which breaks promise 5. The leader had just been paused, and `costsAShare` blames a holder for a shortfall of any cause.

| planted bug | the audit |
| --- | --- |
| a gateway refuses without looking for the id | 54 refused resends |
| no holder is killed for fairness | the held tenant got 0% |
| a sandbox's branches share node ids and a cached root | 231 wrong reads; the littering tenant found its directory empty |
| a gateway drops the reads of a commit that it relays | 8 wrong reads, with 18 workers |
| no worker uses a gateway | the trial fails before its first fault: workers sent the sequencers 6,108 packets in 3 s, in place of none |

A needless kill for fairness, and litter in scratch space, were planted only in the unit test's record.

**Wrong guesses.** The first littering agent read `/proc/1`, which a sandbox hides, and so failed a short trial by itself. Every wide run of the first trial was killed for fairness, so the calm files were
added, on which it has to commit. Relaying was first judged by the gateways' own count, and builds that did not relay passed three times: it counts probes too. Packets to the sequencers are counted now.

## What is promised, and what covers it

| promise | covered by |
| --- | --- |
| 1: power loss everywhere, a full disk, damaged files, an empty or old disk | `basic` mix |
| 1: the permanent loss of a machine; failed and slow syncs | `changes`; `rough` |
| 1: asking again gives the same receipt; replay gives every replica's state | every load; `verify` |
| 2: real-time order, snapshots, losing attempts, missing paths, listings, context, counters, mailboxes, `append` and `keys` | every load |
| 2: none of it rests on a clock | `rough` |
| 3: a worker that was given up cannot commit; receipts come though it never returns | pauses and partitions of 13 s; `changes` |
| 3: one lasting receipt with the right reason, nothing left by other runs, no run lost with another role | every load; `forbidden` in all but `basic` |
| 4: commits, from the flood's start, with weights; CPU | `basic`, `sandboxes`, `commits`; `cpu` |
| 5: five aborts, across failovers, with new paths in each attempt | every load |
| 6: refusals; the majority goes on; the read quota | every load and mix; the quota in all but `basic` |
| 1, 2, 3 with workers' calls relayed | `-workers 18` |
| 4, 5: reservations and wide runs that hold up another tenant; kills for fairness | `neighbours` |
| 2: metadata, context ranges, mailbox listings, renames, `lines`, `changelog`, tolerant readers, the list of excused reads | `clauses` |
| 5: waiting is no abort, is reported and spares the time limit; fewer attempts | `clauses` |
| 2: searches, open branches, checks that run again, and small rewrites | `full` |
| 3: a lost worker's runs start again at most once | every load |
| the manual: an apply or a revert takes effect once; an operator's call is not applied late | `full` |
| 4: a fault as the flood starts | `-calm 9.9s` |
| 6: the quota of live runs is never passed | `neighbours` |
| 6: an accepted id is never refused; refusals for live runs | `neighbours` |
| the manual: nothing of an earlier run shows in a sandbox | `neighbours`; stale files in every load |
| the manual: nodes are added, drained, removed and restarted while commits flow, and no run fails | `changes` |

## After the last rule for refusals

Somebody who had not written 3cc1a39 ran `full` (seed 48611) and `sandboxes` (seed 73259) on it, once each, with `-mix basic -faults 75` on six cores of a busy machine.
[The table above](#the-check-of-522a9c2) has both rows: no wrong answer, and promise 4 missed in the ways above. In `full`, the steady tenant was refused 812 times, and `check` does not judge whether it was over its share.

`TestChaosFindsNoViolation` fails promise 4 with the race detector in the nodes: three times of four, at 50 to 75%, in windows that end a few seconds after commits resume from `kill:all`.
It passes with the binary as it ships. Two guesses were wrong: it also fails alone on the machine, and the judge already dates the outage to the first commit after it. The test was not changed.

## Not covered

- Physical machines, a real cut of power, and sectors torn by a device. On separate machines: shares of CPU, failed syncs and adding nodes.
- Charges for reads, and more than two busy tenants.
- That a run which may start again does: `check` only counts those. Searches with ignore files, and an open branch's input.
- The quota of bytes, pausing a tenant, refusals for slow stores, memory limits, and tenants' isolation.
- Mapped files, files that stay open through a typed call or a repair, an agent's own `submit`, socket-only runs, and resends through a pipeline while a tenant is refused.
- Lockfiles, required checks, reverts of files, git, backups and `retain`.
- That runs waiting for a hot file hold no sandbox, and kills of queued runs.
- That a busy tenant which is refused was over its share at that moment. `check` fails a refusal of any other tenant, and counts these.
- That a node catches up before it votes, and that a minority stalls, except through the wrong answers that would follow.
- A trimmed log.
- The exact read at which the read quota stops a run, that quota across attempts that read different paths, and more than a few sixth attempts under saturation.
- Outages of over a minute, and shares under cgroup v2.
- The manual's times: an election in half a second and a lease of 10 s. `check` allows 5 s without a commit, and three minutes for a receipt.
- Upgrades between versions, revoked tokens, large imports, the HTTP interface with JSON, and the Python client.
- Clusters of three sequencers, more than about 2,000 commits a second, trials longer than 15 minutes, and the figures for speed.

## The trials of release 0.3

Each trial ran once at b8dae17, on four cores of one busy machine. None had a wrong answer or lost a commit, and `verify` passed after each.
**Three of the four missed promise 4**, and therefore exit 1.

| load | seed | faults | commits | promises 1, 2, 5, 6 | promise 3: the flood's runs with no answer in 3 minutes | promise 4: short windows | the worst share |
| --- | --- | --- | ---: | --- | --- | --- | ---: |
| `full` | 8401 | 81 of `basic` | 32,426 | held | **133** | **3,010 of 3,412** | 4% |
| `sandboxes` | 8402 | 84 of `basic` | 24,665 | held | **726** | **884 of 3,668** | 15% |
| `cpu` | 8403 | 62 of `basic` | 8,859 | held | none | **3,059 of 4,026** | 2% |
| `commits` | 8404 | 17 of `changes` | 230,759 | held | none | none of 3,431 | 81% |

The unanswered runs had been [queued](../docs/tenants.md#queued-runs). At the end 132 of them had a receipt, each within 25 s of its acceptance, and the cluster did not know the rest.
