# Coming back from a power cut

**The problem.** At the brief's full size, a cluster whose nodes had all started landed under 100 runs a second for 11 to 30 s. Its backlog then cleared in swings, and in one trial 441 runs lost their restart.
The target is 90% of the rate within 15 s of the start, and then a backlog that clears at full capacity.

**The limit.** Nodes took 2 s to elect a leader and register. A run thinks for 3.3 s at the median, and about 6.5 s at its 80th percentile.
So a cluster that starts 4,500 runs a second, and serves each at once, lands 3,600 a second about 9 s after the start.

## Where the time went

These rows are from the history of [the second trial](where-the-time-goes.md#a-power-cut), whose nodes started at second 68.5.

| second | 72 | 76 | 80 | 84 | 88 | 92 | 96 | 102 | 106 | 118 | 124 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| accepted a second | 8,721 | 7,124 | 3,889 | 619 | 678 | 895 | 512 | 13 | 12,247 | 886 | 10,695 |
| their time in the attempt, less their own, s | 12.9 | 11.4 | 8.5 | 5.6 | 2.1 | 0.7 | 0.2 | 0.1 | 1.3 | 0.3 | 3.1 |
| landed a second | 39 | 78 | 216 | 2,360 | 6,206 | 6,251 | 4,781 | 3,609 | 1,892 | 7,211 | 3,649 |

- **The slow start was the stores'.** Workers accepted runs at twice the rate at which cold stores could serve their reads. Each run reads eleven times in a row, so all moved in step, and all got through between seconds 85 and 90.
  Workers were 55% in the kernel because they made a sandbox for each, but they were also 29% idle.
- **The swings were the gateways'.** [Reading the queued ids stopped every run](bugs/queued-ids-stop-every-run.md) whenever the stores were slow.
- On one machine, [the first worker to return got the whole backlog](bugs/first-worker-gets-the-backlog.md). At full size all workers had started before a leader was elected, and we saw no sign of that.
- [Orphans were killed while their requests waited](bugs/orphans-killed-while-their-requests-wait.md).

## Trials on one machine

Four workers had a core each, with `--slots 250`, and one sequencer, store and gateway shared a fifth with the load. That was `tidewater --agents mount` at 16 runs a second for each worker.
Every node and launcher got SIGKILL, and was started 12 or 15 s later. The machine's load average was between 70 and 170. Old is 09f51df0.
Every trial that was checked, old or new, had short windows of shares. The judge was not told of the outage.

| workers start over 3 s, on three seeds | old | new |
| --- | --- | --- |
| half of the outage's backlog has landed, s | 14.2, 16.3, 17.5 | 11.2, 13.1, 11.5 |
| nine tenths | 24.7, 28.6, 27.3 | 20.9, 22.6, 20.2 |
| 90% of the rate | 6.5, 7.0, 8.0 | 7.5, 7.5, 8.0 |

That build had the hand-back, and for the third seed the queue's fix too, which has little to do with a quick store. The rate returns no sooner, since new runs no longer have the late workers to themselves.

| 300 ms between gateway and store, 1.4 times the load, one pair | old | new |
| --- | ---: | ---: |
| landed in 30 s | 1,493 | 2,298 |
| moved to the durable queue | 8 | 245 |
| requests answered with an error | 196 | 0 |

That pair has all the changes together. In simulated time, with reads of 0.3 s, reading 80 campaigns beside 40 announcements took 37.5 s, and now takes under 2.1.

## At full size again

b651642b had these fixes, and others to the read path and the log. Its nodes started at second 67.5. Each column is one trial.

| | 09f51df0 | b651642b |
| --- | --- | --- |
| landed a second while the backlog cleared, over 2 s, in seconds 90 to 138 | 1,089 to 13,355 | 4,960 to 9,171 |
| the fewest accepted a second, in seconds 96 to 138 | 13 | 3,309 |
| from the start to 90% of the rate | 17.5 s | about 20 s |
| the longest median time in an attempt, less its own | 12.9 s | 16.7 s |
| runs that lost their restart | 0 | 0 of 20,284 |

The swings are gone, and stores were 19% idle meanwhile. But the backlog was gone no sooner, at about second 140 in both.

## Built and dropped: telling the window of slow reads at once

A worker's window hears how slow a run's reads were when the run ends, which is seconds later. On real processes it stayed wide open for 6 s, until every slot was full.
Commit 824dba7d reports them as they come, and 75e05fa5 takes that back.
It also keeps the window from learning an idle cluster's latency while its own excess drains, without which it opened again at once.

A throwaway model had the real admission on 16 workers, and stores that were one queue. It matched the trial: 11 s in an attempt, and 90% of the rate after 15 s.

| | without | with |
| --- | --- | --- |
| model, stores that serve 19 runs a second for each worker: 90% of the rate, three seeds | 15 to 17 s | 9 s |
| the same at 26 | 9 s | 7 s |
| real processes, the store held to 4% or 6% of a core: landed in 20 s | 982, 1,848, 1,674 | 846, 1,225, 1,379 |
| their time to 90% of the rate, s | 12.5, 8.0, 9.0 | 11.0, 9.0, 8.5 |
| 60 mixes of the model of shares: short windows | 18.1% | 19.1% |

The first real pair and the last row had a draft that reported every slow read, and not only a run's slowest so far.
Real processes landed fewer in every pair, so it was dropped. We did not trace why. A real store may serve a longer queue more cheaply, and a congested worker starts sleepers only as fast as they end, which at first is not at all.

## Kept: attempts open in turn

The second trial made the remedy plain to the lead engineer: a worker should begin an attempt only as those before it get through.
An attempt *opens* from taking its place until it has neither computed nor called for a tick, or for 3 s at most. While any call takes over 20 ms, 24 open at a time on each core.
A tenant with no backlog may always open one. Unlike the dropped design, this leaves the window alone, so commits and stored runs are not held back with the starts.

The model in `opening_test.go` has one core, the real admission, a backlog of 450 and 16 new runs a second. Each figure is the mean of ten seeds.

| openings for each core | no bound | **24** | 16 | 12 |
| --- | ---: | ---: | ---: | ---: |
| stores that serve 21 runs a second: landed a second in seconds 6 and 7 | 6 | **17** | 17 | 16 |
| landed in 40 s | 645 | **732** | 738 | 739 |
| the most that read at once | 311 | **26** | 19 | 15 |
| idle stores 30 ms away: landed a second in seconds 10 and 11 | 46 | **46** | 33 | 22 |
| idle stores 150 ms away, and no backlog: landed in 40 s | 531 | **467** | 321 | 250 |

The last row is the cost: a core starts at most 24 attempts in the time that one takes to open, and at least 8 a second.
In 12 mixes each of the model of shares, short windows went from 17.0% to 17.6% in `blackout` and from 2.1% to 3.1% in `brief`, with the same goodput. That was a draft whose bound held with quick calls too.

On one machine, with the store held to about 5% of a core, seven pairs had a median first attempt of 0.6 to 1.6 s beyond its own time, against 1.6 to 5.4 s.
They say nothing of throughput. Six shared their cores with other work, and each build landed more in some. The seventh, with the draft, landed 1,634 in 20 s against 1,519.

### At full size

Two trials had the same machines and seed, and an outage of 32 s that ended at second 77.3. Hosts took 17 to 26% of the stores' CPU in the first 30 s, so neither can be compared with the trials above.

| landed a second, from second | 80 | 90 | 100 | 110 | 120 | 130 | 140 | 150 | in all | short windows |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| b532cef1, without | 11 | 27 | 1,447 | 5,274 | 4,237 | 3,720 | 4,468 | 7,348 | 502,464 | 640 of 955 |
| 08de7289, with | 154 | 1,432 | 2,251 | 2,940 | 4,191 | 5,094 | 5,966 | 7,062 | 519,762 | 295 of 951 |

It was kept, since runs land sooner, as many land in all, and half as many windows are short. **But it reached 90% of the rate about 10 s later.**

## Wrong guesses

- That making sandboxes, or removing the dead ones' cgroups, was the wall. With the brief's load for each core and a quick store, three workers were back at their rate in 6 s, and their profile was flat.
- That a store which catches up delays the start. Runs were accepted 2 to 3 s after it.

## What still stands in the way

**The target of 15 s was missed in all four trials at full size.** The first two took 17.5 and about 20 s. The two on busy hosts took about 35 s, and 45 s with attempts opening in turn. The limit is about 9.

- **Cold stores.** In the first trial they got through 86,000 attempts' reads in about 19 s, at 80% of their machines. That is little more than the 4,000 runs a second that keep arriving.
- **A slow climb.** With 08de7289, acceptances rose smoothly from 2,100 a second to 8,600 between seconds 112 and 160, though from 116 an attempt took only 0.3 to 0.6 s beyond its own time.
  That is the shape of the pace of sleepers, which after congestion starts only a quarter more runs than have lately ended. We did not confirm it.
- **129 runs of that trial were never started again,** and ended `worker_lost` after 86 s, as the benchmark began to kill what was left. [The likely cause](bugs/orphans-killed-while-their-requests-wait.md#what-is-left) is open.

In the pair with a far store, both builds started only a few runs a second on each worker for the first 6 s, on idle cores. That was not explained.
