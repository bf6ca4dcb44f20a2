# One account

**Problem.** Each tenant had its own queue for the cores, so 40 with backlogs overfilled a worker: the median run took 1.6 to 2 s beyond its own time. Starts were ordered by estimates, and nothing checked what a tenant then got.
The brake on starts was each tenant's too. Behind a cluster that landed four fifths of the load, 40 tenants kept 1,800 runs open on one worker, and a commit waited 40 s.

## Design

1. **One tag** (`account.go`): measured CPU and work on the tenant's behalf, over its weight, less attempts lost to others. It orders starts and sets the kernel's weight. Credit and debt are half a second of its share.
2. **A guess for each attempt** (`bill.go`) is in the tag from its start to its end. When the attempt first sleeps, the guess is cut to what such attempts compute afterwards. That costs one read of its cgroup.
3. **One queue for the cores** (`ready.go`): twice the cores, and a quarter of a second of starts. Threads of a tenant that is well ahead do not count, nor those that get no CPU. Runs from the durable queue fill only a third of it.
4. **One queue for the cluster.** When it is full, each tenant keeps only its weight's part. No tag decides this, since calls that hang never move one.
5. **One pace for sleepers** (`pace.go`), in place of a token bucket for each tenant. Late CPU is booked against the cores. After the queue for the cluster has been full, starts follow the rate of ends.
6. **A margin** of up to 15% goes to a tenant with few runs in a window, or few commits for its CPU.

Spare sandboxes still go by `level.go`. **The aim of fewer rules and constants is missed:** the division of the cores and the buckets are gone, and as much has come.

## What was tried, in the model

`sharemodel`, with seeds from 7001 that were used for tuning. Its load then still depended on the system, so three mixes in 48 are noise, and so is a third of a figure for crowds.

| `-mix apart`, 48 seeds | short | for a quiet tenant | windows short | goodput |
| --- | ---: | ---: | ---: | ---: |
| 0.5 | 17 | 5 | 15.3% | 65.5% |
| only agents' CPU in the tag | 28 | 9 | 21.8% | 63.4% |
| with work on a tenant's behalf, past 5 ms a run | 25 | 8 | 18.3% | 63.7% |
| with all of it, and kernel weights that change one tick from virtual time, not five | 25 | 7 | 14.9% | 63.7% |
| that, with starts in the order of the old gate's tag | 28 | 6 | 19.8% | 64.2% |
| the guess kept until the end, and sleeps of 0.1 s paced, not 0.5 | 20 | 4 | 14.9% | 65.0% |
| virtual time that passes no waiting tenant: kept, for crowds | 23 | 5 | 17.1% | 64.7% |

| `-mix crowd`, 6 or 12 seeds | windows short |
| --- | ---: |
| 0.5 | 4.3 to 6.4% |
| the first version, with a second of credit and the old discount | 16.1% |
| that, with no discount; with no change of kernel weights; with 2 s of credit | 7.8%; 6.1%; 19.0% |
| that, with a larger buffer of commits at the leader, which held 46% of them | 12.4% |
| half a second of credit, and whole runs paid for | 9.2% |
| that, with the margin for small shares: kept | 2.6% |

- **Dropping the guess when a run wakes was wrong.** A flood's woken threads had yet to use their CPU, so it looked behind, took eight times its weight, and held up quiet tenants.
- **A bound on debt that is smaller than one run flattens the weights.** Some crowds then had a tenant short throughout.
- **Bookings by tenant leaked.** Those who have just booked are the ones ahead, so everyone else passed them.
- **Spare sandboxes by the tag** failed four tests. A tenant whose runs only sleep never moves its tag, so it took three times `--slots` with nobody else there.
- **The window took a 40 s wait for the idle cluster's,** since other workers made the load. That is now capped at a lease.
- **A pace that grew 10% a second** overshot runs that sleep for 9 s, and lost a tenth of the rate. It grows 1.7%.
- Also holding back a tenant that is ahead once the cores are merely filled gained nothing.

**The model's load is now drawn apart from the system.** The test of a wide commit had passed by the luck of its stream: on the same runs, 0.5 gives 64% and this 62%. That seed is now an expected failure.

## On real processes

Six cores of a busy machine, whose speed moved by a third between trials, so only a row compares. Both sides have the same `bench`, which moves a backlog to the queue. Each cell is one trial, on a fresh seed:
windows short of those saturated, the worst share, and runs landed with the drain. Every flood was cut off 6 to 16 s after its end.

| load | 0.5 | now |
| --- | --- | --- |
| 40 tenants, all over their shares, and a tenfold flood | 405 of 501, 63%, 18,821 | 4 of 501, 74%, 17,712 |
| the same, before the last changes to the pace | 65, 75%, 21,357 | 42, 74%, 21,842 |
| the same, earlier still, and with other work on the cores of the second | 15, 77%, 22,987 | 47, 69%, 20,475 |
| the median time beyond a run's own, in the first two | 2.2 s, 2.0 s | 0.33 s, 0.30 s |
| the flood, with the others within their shares | not run | 0 of 434, 90% |
| that, with one of three workers killed | 118 of 480, 71%, 14,486 | 2 of 501, 79%, 14,485. Both were before the kill |
| a backlog beside runs that sleep for 12 s | 0 of 401, 87%, 7,421 | 191 of 401, 47%, 6,845 |
| the same histories, judged with 6 cores and 3,000 commits a second | 0, 86% | 0, 91% |
| five unlike backlogs at once | 370 of 401, 4%, 5,414 | 324 of 401, 25%, 6,882 |
| `noisy-tenant --variant sandboxes --rate 300`, with capacities | 0 of 201, 94% | 0 of 201, 96% |
| `commit-path`, eight tenants, commits a second | 2,906; 2,856 | 3,471; 3,192. Other code had changed too |

Three of these rows landed 6 to 11% fewer runs than 0.5, where the aim is 5%. The machine's noise is as large, so that needs repeating on quiet cores.
Behind the slow cluster of the problem, 40 tenants now land all 32 runs a second and a commit waits 2.5 s. One tenant lands over 95%.

`noisy-tenant` now measures its capacities. The same histories, at `--rate 380`:

| variant | with the trial's best window | with 6 cores and the 6,500 to 6,900 commits that were measured |
| --- | --- | --- |
| `failures` | 33 of 201, 42% | 0, 96% |
| `sandboxes` | 41 of 201, 20% | 24, 44%: the flood's first windows, in which it had 94% of its CPU |

## What is left

[A later entry](what-is-left-of-shares.md) traces the short windows that remained. Any trace that is judged without capacities can fail by the guess, as the sleepers' row did.

## On 32 cores

dfa0db84 alternated with 0.5 on a separate machine whose host was busy. It had four workers, under `bench tidewater --scale 0.125 --agents mount --duration 45s --drain 5s` with a new seed each time, which was over its capacity.

| | 0.5 | with the account |
| --- | --- | --- |
| commits a second | 390, 460, 397 | 363, 406, 369 |
| violations of fairness, the only kind | 21, 12, 30 | 11, 9, 12 |
| added wait p50, s | 7.4, 3.7, 9.3 | 3.5, 2.3, 3.0 |
| CPU ms for a commit: gateways; sequencers; all | 0.7 to 0.8; 1.9 to 2.1; 35 to 44 | 1.4 to 1.6; 2.7 to 3.0; 36 to 41 |

The median rate is 7% lower, where 5% is allowed. The two programs' `bench` differ, since the new one moves a backlog to the durable queue.
