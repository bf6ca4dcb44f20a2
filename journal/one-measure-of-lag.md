# One measure of lag

**The workers' half of this is superseded** by [a-queue-for-each-resource](a-queue-for-each-resource.md).

**Problem.** Fairness had grown a rule for each case: 2,344 lines and 110 named constants that decided shares, with three meanings of
"saturated" and four controllers of CPU. It was still unfair without any fault. A tenant that rewrote four hot files left a reader of three times its weight
42% of its share, and a tenant whose runs waited to reserve landed nothing in 120 s.

**Design** (910101c). The leader runs the promise's ideal server itself, every 0.2 s, once for work and once for commits. A tenant's lag is what that
server would have given it less what it got. Workers see only weights that lag has corrected. At the leader, lag decides who yields.

| replaced | by |
| --- | --- |
| seats, then a second queue for sandboxes with four kinds of headroom | one queue that grants both, and one rule of overdraft for every pool |
| restraint, and extra seats for lone and unhurried workers | a window steered by latency |
| the CPU balancer and its head start | weight times 2 to the power of lag over 5% |
| absent, isolated and stranded tenants, and throttling | nothing. The reading excuses outages, and a paused gateway is for clients to leave |
| grievances, promotion, debt and the leveller | `makeWay`, and pacing of commits |

That is about 1,550 lines and 53 constants. With the parts that were kept, 4,078 lines and 157 constants became about 3,300 and 101. The aim of a half and a third is missed.

**Method.** `go run ./internal/admit/model` joins the real admission, placement, throttle, leader and judge, with cores shared by weight and
one fair queue for the stores. It draws clusters, weights, eleven kinds of flood and five of fault. Lag did not run in shadow on a cluster. Its
parts were switched off one at a time in the model, and the old rules went in one commit.

## What the model found

*Crowd* is 40 tenants that are all over their shares, with runs that think for 3.3 s. A figure is the median of the worst windows.

| wrong guess | what happened | now |
| --- | --- | --- |
| a tenant with no backlog may skip the order of seats | it never got a backlog, and others starved. Crowd: 23% | seats go strictly in order. Alone that gave 9%, for the next reason |
| work can be reported as it is used | it comes seconds after the start, so weights swung between their bounds | a run is paid for in the leader's accounts as it starts: 61% |
| lag means the same for any share | one run in seven moved a weight 2.6 times, and the tag keeps that | small shares are damped: 68%, against 66% with no lag at all |
| a tick in which no run ends is a stall | at 40 runs a second the usual rate came out doubled, and a worker ran away | half a second with none is a stall |
| sleepers' starts should fall steeply with crowding | with 3 s of delay that loop cycles, and used 80 to 83% of a worker | between 0.9 and 1.2 times the ends: 99% |
| a tenant may have a second's grace before its holder is aborted | bystanders fell short in 19 of 100 mixes for 22, and later in as many as without | dropped |

**The cliff at 95%.** Where two tenants with backlogs have unlike runs, one must be short of commits, and the promise excuses that only if it has 95% of its
CPU. At equal work it often had 94%, and was judged at 10 to 30%. So lag in commits adds up to 5% to the lag that sets weights. That did not
change the count of short mixes by itself.

## Yielding, and long runs

On `tidewater` with no flood, in the ledger's model, the first rule landed only 24 of 105 long runs where no rule landed all. There were four causes.

| cause | now |
| --- | --- |
| over 5 s, a clump of lost attempts was a tenth of a light tenant's share | lag spans the promise's 10 s, and lost attempts abort no holder |
| late runs made an ordinary tenant a flood for a moment | only a backlog at the workers does |
| two waiting wide runs are a sixth of a light tenant's window | cost counts only while workers have a backlog |
| as arrivals stop, deliveries fall and old waiters remain | without a backlog, 20 commits must have been parked within 10 s |

All 85 long runs of seed 1 then landed, with none aborted for a share. Reserving from the first abort still fires as the load ends: the longest wait was 272 s, against 132 s
with no rule. With a backlog forced, 109 runs were killed for wide commits, as the promise demands.

## Levelling or pacing

Both are in a346213, on the same arrears. Levelling holds everyone else for a tenant that is behind. Pacing keeps a few of a tenant's own commits in stock.
24 crowds of 240 to 1,000 runs a second:

| | short | median | worst | goodput | held | held, p99 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| nothing held | 20 | 75% | 64% | 94.7% | 0 | 0 |
| levelling | 24 | 72% | 40% | 90.4% | 92% | 5.2 s |
| pacing, 3 standard deviations | 19 | 78% | 55% | 94.6% | 11% | 0.7 s |
| pacing, 3.5: kept | 13 | 80% | 59% | 94.7% | 20% | 1.1 s |
| pacing, 4 | 13 | 79% | 65% | 94.3% | 36% | 1.6 s |

This levelling was tuned far less than [the earlier one](levelling.md). What remains is mostly CPU, which cannot be held, in shares of 30 to 60 runs, and the first 20 s of an overload.

## On real processes

An inline flood of 50 ms runs got 7% of its share. Its runs shared the cores, so none ended, so they were taken to cost 1 ms, and thousands started. A sandbox was already
seen to compute. An inline script now says so too, and the worst window is 99%. The model missed this, since it plays only sandboxes.

**A flood of wide readers.** In `noisy-tenant --variant reservations`, the flood cannot have its share without holding most of the files that the others write. One run each:

| while it lags, its wide holders | its CPU | its commits | quiet commit p99 | commits held |
| --- | ---: | ---: | ---: | ---: |
| are respected | 37% | 80% | 3,344 ms | 13.6% |
| give way: kept | 34% | 58% | 56 ms | 1.0% |

It is short either way, so the others are spared. Narrow holders of a lagging tenant are still respected. One later run passed at 82%, with a p99 of 618 ms, on an overloaded machine.

**Slow stores.** `commit-path --scale 0.3 --duration 12s`, with the three stores in one cgroup of 0.6 cores, on a machine so busy that runs differ by half.

| commits a second | 256 agents | 1,024 | 4,096 |
| --- | ---: | ---: | ---: |
| eb55a06 | 1,429 | 1,371 and 1,218 | 1,973 |
| the window alone | 1,365 | 1,212 and 863 | 433 and 578 |
| busy runs bounded by four windows, and a window that shrinks four times as fast | 2,140 | 1,216 | 1,511 and 1,194 |
| the bound alone: kept | | | 1,278 |

The window shrank to 20 seats, but runs outlasted their seats and 1,200 piled up on each worker. Shrinking faster took a tenant from 79% to 74% after an outage in the model.
This rig did not reproduce eb55a06's fall to 55%, and is too noisy to show 90%.

## What remains

Of 200 fresh mixes (`-from 2001`, before the bound on busy runs followed the window), 126 had a short window for some tenant, and 59 for one that never floods. None of those was refused within its share.
Where a flood reserves or rewrites others' files, those counts are 77 and 39 of 100. Elsewhere they are 49 and 20 of 100.
The old mechanism was never put in this model, so nothing here says that it did better or worse.

## The settings as built

[A later entry](tenants-within-their-shares.md) changed who gets seats and CPU, and [another](hung-runs-and-floods.md) who yields.

**Admission control.** Each worker has one queue for each tenant, served by start-time fair queuing. A tenant is charged for its CPU,
reads, commits and failed attempts, except those that lost to another tenant. A run waits there before it is accepted, and leaves
with a sandbox and a seat in the *window* of busy runs. A run that sleeps, or waits for another, has no seat.

- The window is congestion control. It has up to 24 seats a core, or 192 on a small worker, and shrinks while small commits and reads take over 80 ms, or 20 ms
  when a tenant within its share runs beside a backlog. It tolerates 1.5 times the latency that it sees with the fewest seats.
- Once runs that wake from sleep crowd the window, new ones start at about the rate at which runs end.
- A started run cannot be preempted. So a tenant that holds less than its weight's part of the sandboxes, or of the 8 computing runs that a core may have (fewer while the window is small),
  starts even when those are all taken. Sandboxes never pass three times `--slots`, nor what the limit on open files has room for. The last tenth of that is kept for such tenants.

**Lag.** The leader compares what each tenant got in the last 10 s with what an ideal fair server would have given it. The
difference, as a part of its share, is its *lag*. Workers hear it twice a second. Each 5% doubles the tenant's weight, in the queue
and in its CPU cgroup, up to four times, and being ahead halves it likewise.

**Yielding.** On a saturated cluster, lag in commits decides conflicts between tenants.

| a tenant that | may |
| --- | --- |
| lags by 10% | reserve from its first abort, and pass tenants that lag less in line for a reservation |
| lags by 16% behind other tenants' reservations | abort their holders. A sixth attempt, or a first one with `--reserve`, is killed (`fairness`) instead |
| has no backlog | abort the holders of a tenant that has one, unless that tenant lags and they hold 64 keys at most. For 10 s it then starts no other such holder |

While workers have no backlog, a holder yields only to 20 commits of one tenant that it parked within 10 s.

**Pacing.** Runs that last seconds end in clumps. A tenant with a backlog, and a share of under about 150 commits in 10 s, therefore
has a few finished commits held, to land when it falls behind. None waits over 5 s. The receipt's `levelled_us` gives the wait, which `parked_us` includes.

**Refusals.** A queue for sandboxes may be as short as twice the tenant's part of them, or 32. Once a worker has refused a tenant, the gateway refuses for it, and checks that tenant's ids together every 50 ms.

**Telling busy from asleep.** Without cgroups a sandbox counts as busy for 20 ms. An agent that sleeps first is seen to compute only if its tenant's runs usually take 50 ms of CPU.

## Each kind of flood

    branchyard up --allow-inline
    branchyard bench noisy-tenant --variant V --duration 20s --rate 200                    # process
    branchyard bench noisy-tenant --variant V --duration 16s --rate 900 --agents inline

Five quiet tenants of weights 1 to 8, and one of weight 4 that floods at ten times its share. The cluster and the client ran on 6 cores of a very busy
virtual machine, once for each cell, on versions a few commits apart. A cell has the [worst window](../internal/bench/fairness/doc.go) of any tenant, and the worst quiet tenant's commit p99.
No quiet tenant was refused.

| the flood wastes | process agents | inline agents |
| --- | --- | --- |
| commits | 95%, 19 ms | 98%, 49 ms |
| CPU | 93%, 40 ms | 99%, 26 ms |
| reads | 96%, 41 ms | 88%, **133 ms** |
| bytes (`--rate 150`) | 96%, 37 ms | not run |
| paths | 95%, 32 ms | 90%, **147 ms** |
| messages | 95%, 32 ms | 98%, 41 ms |
| failures | 94%, 35 ms | 99%, 18 ms |
| sandboxes | 96%, 16 ms | 98%, 25 ms |
| conflicts | 95%, 25 ms | 97%, 55 ms |
| reservations | **43%** for the flood, 46 ms | **49%** for the flood, 84 ms |
| each in turn, for 40 s (`--rate 150`) | 86%, 25 ms | not run |

Beside a flood of inline commits, others waited 80 ms to start at the median, and 260 ms at p99.
