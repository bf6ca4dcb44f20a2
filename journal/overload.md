# Overload

**Problem.** [A minute at twice the capacity collapsed a cluster](bugs/overload-never-ends.md). The target is that 90% of the capacity lands at two and five times it,
and that new runs wait as before within 30 s of its end. No work may be dropped to get there.

**The rule.** A run that waits must cost nothing while it waits, and must keep no newer run waiting.

## Design

| where a run can wait | bound | what is past it |
| --- | --- | --- |
| at a worker, if its caller asked to be refused | 10 s of the worker's starts, or 2,048 runs, divided by weight among the tenants that wait | refused |
| at a worker, if it may be queued | the same for a burst. Once its tenant's queue has stood for a second: 1 s of starts, or 128 runs, divided alike | moved to the durable queue |
| at a worker, on its way back from that queue | the scheduler's window, as before | stays stored |
| in the durable queue | the quota `queued_runs` | refused |
| its caller, on a stream | a sixteenth of the gateway's memory | refused, if its tenant has more than its part |
| at a client, after a refusal | 1,000 repeats at once, 200 a second, and one for each request served | waits longer, within its patience |

- **A tenant is always allowed what it starts itself in that time,** so the sum is at most twice the bound. One that is refused has more than its share of a window waiting.
- **The gateway's throttle repeats a worker's refusals,** so most of a flood never reaches a worker. There are two for each tenant, or the short bound would get runs refused that cannot be moved.
- **Moving is batched.** A scheduler stores a stream's runs once a second. Each commit of the queue costs an acceptance, a commit and an announcement to every gateway.
  Single calls are stored at once, since a kill cannot find a run between its refusal and its commit.
- **Waiting is batched** (`gateway/queue/follow`). A caller had two goroutines, and a call every 10 s that read a store. Now a gateway asks each tenant's scheduler ten times a second about all of them, and gets whole results.
  A request that is sent again after a lost stream joins that with no call of its own. A scheduler of 0.5 does not answer the question, and its callers wait the old way.
- **New runs go before stored ones,** which keep one turn in eight. This replaces the stored run's pass through the throttle.

## Options that were weighed, and not built

- *Refuse the excess.* Clients repeat a refusal for 30 s, so the load would outlast its cause by the whole of the target. And a burst would not land.
- *One line for old and new.* Five times the capacity for a minute leaves 240 s of work, which takes eight minutes to clear beside half a load.
- *Move the oldest, not the newest.* It reverses a batch's order, and the throttle can only meet the newest.
- *Stop reading a stream whose backlog is too large.* An operator's stream carries all tenants.

**A wrong first version** cut a queue only while its oldest run had waited a second. The cut brought that wait under a second, and so ended itself: 1,029 runs waited where 200 were meant to. A queue now counts the ticks for which it has stood.

## `bench`

It now uses the client's defaults. Two things followed for the checker.

- The queue's commits take versions that no receipt has. `bench` asks the log about each such version, and accepts only those that the log leaves out.
- `waited_us` has no time from before a run reached its worker. The judge would spread a moved run's CPU over its whole wait, so a run now starts no earlier than its acceptance.

## Results

`bench overload` on six cores of a busy machine, one trial each. The overload lasted 24 to 45 s, not a minute. The capacity was taken from other trials, and moved by a third with the machine.

| | landed a second meanwhile | median added wait of new runs: before, and from 5 s after |
| --- | --- | --- |
| 5 times 230, with this design alone | 337 | 39 ms; 1.8 to 2.6 s |
| 5 times 360, with [one queue for the worker](one-account.md) | 328 | 59 ms; 490 to 780 ms |
| 2 times 360, with stored runs kept to a third of that queue | 354 | 52 ms; 205 to 250 ms |
| 5 times 360, the same, while a run cost 38% more CPU and 0.5 landed 282 under a mild overload | 255 | 165 ms; 330 to 660 ms |
| inline agents, 3,400 a second and then 850, where about 1,150 land | 1,085 | 48 ms; 0.9 to 6.9 s |
| the same on 0.5 | 974 | 51 ms; most never landed |

The first tester's case, on two cores that the load shares, passes: of a capacity of 1,312, it landed 923 to 1,267 a second in the overload. That was measured before the worker had one queue.

**That missed the wait.** New runs started at once after 5 s, but the cluster stayed full while the backlog drained, and the leader held 30% of their commits.

## A backlog that gives way

| change | median added wait after the overload |
| --- | --- |
| before, in the model; on eight cores | 170 to 680 ms; 324 to 543 ms, against 112 before it |
| a prompt run's commit is never held, and stored runs fill only a tick of starts | 140 to 240 ms; 108 to 129 ms, against 61 |
| also holding them back by the cores' bookings | no change, so not kept |
| they fill only the time of a sample and a half, which is kept | 105 to 170 ms became 40 to 70, on a model of one larger worker |

They give way only while new runs keep coming, so a burst alone drains through the whole queue. The drain's rate did not fall on real processes.

`bench overload` in full, on eight cores of a busy machine with process agents, one trial each. The capacity was given as 450 a second, and saturated trials there landed 440 to 505.

| | landed a second meanwhile | median added wait: before, and from 15 s after | as before from |
| --- | ---: | --- | ---: |
| twice | 476 | 47 ms; 96 to 132 ms | 5 s |
| five times | 443 | 37 ms; 70 to 123 ms | 15 s |

`TestAnOverloadEndsWhenItsCauseDoes` judges both figures in the model.

## On idle cores

`bench overload` then ran on eight idle cores, with the capacity given as 400 a second. **Every trial missed the promise of shares,** and violated nothing else.

| | landed a second meanwhile | recovered in | short windows |
| --- | ---: | ---: | ---: |
| twice | 494 | 15 s | 62 of 1,182 |
| five times | 520 | 5 s | 27 of 1,192 |
| five times, another seed | 560 | 0 s | 13 of 1,200 |

## What a backlog costs

Forty tenants' queues made some 1,500 small calls a second, each at its own time, and saturated trials landed 5.5 to 7% less than 0.5. They now share a beat, so the transport sends them together.
Gateways use 1.5 to 1.7 times the CPU of 0.5 for a commit, where they used 1.8, and sequencers 1.1 times, where they used 1.25.
In two alternating pairs of `tidewater --agents mount` at about twice the capacity, 251 and 293 landed a second, and with 0.5, 251 and 295. Workers had become cheaper meanwhile, so not all of that is this change's.

## Tests of the move

A second model, which wrote none of the code, offered 9,000 runs to two cores. It killed each gateway twice and then both, paused each, paused and killed tenants, and killed every node at once.
Every run got one receipt, and none landed twice.
