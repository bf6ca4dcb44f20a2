# Two hundred and fifty workers

256 virtual machines: 240 with one core, and 16 with eight. Ten of the large ones also ran a worker, beside a sequencer, a store or a gateway.
Packets pass through a tunnel in each machine, which is full at about 45,000 packets or 125 MiB a second. Each figure is from one run.

## `tidewater` at scale 1

| commit | arrivals | landed/s | commit p99 | added wait p50 | what it showed |
| --- | --- | ---: | ---: | ---: | --- |
| f94efcc | stopped at 125 s | did not keep up | 140 ms on average | | 52,000 runs live. The leader's tunnel was full: every worker called it, because the relay had never run |
| relayed, with polls on a beat and quick checks | 120 s | 3,951 | 98 ms | 146 ms | |
| fbc1919 | 600 s | 3,971 | **233 ms** | 99.5 ms | All landed. [Each snapshot stalled the leader](validator-table.md) |
| 8be2fbd | 600 s | unknown | unknown | unknown | The report was lost before it was read. After 3 minutes, one gateway had 0.24% of commits over 128 ms and 2.3% over 64 ms |
| 6378b6d | 600 s | 3,969 | 64 ms | 98.4 ms | All landed, with no violation. 0.47% were parked. The report said that long runs' backlog grew |

**Plain retry at scale 1 has no valid real run.** On one machine with inline agents, one try filled the disk, and another did not keep up on 16 cores (79,000 runs live) and was stopped.
The manual has the model's figure, and a real pair at half the scale.

**Where the added wait went.** A throwaway build timed each phase on the workers. We had expected the stores, since a run reads from them three
times, but their round trip was 2.2 ms. The time was in the three calls to the leader, and in waiting for a seat.

| change | before | after |
| --- | --- | --- |
| Call the leader directly again, now that polls share packets | accept 20 to 25 ms, relayed | 185 ms. The relay stays |
| [Workers spread evenly over gateways](a-thousand-workers.md) | a check took 8 ms through one gateway, and 30 ms through another | 9 to 19 ms |
| A worker has the seats of four cores at least. With 12, one core let two sandboxed runs be busy, and they mostly wait for the network | p90 of 37 to 71 ms for a seat | 0.1 ms |
| Gateways and sequencers keep three threads. Giving them up saves CPU, and adds queueing | a run's own overhead 67 ms, as the mean of ten workers' medians | 60 ms with all threads; three was not timed by itself. A gateway takes 59 to 72 µs a commit on `commit-path`, where it took 43 to 47 |
| [A late read skips the leader](late-reads.md) | p50 of 4 ms and p90 of 19 to 29 ms for a read | 3.3 and 6 ms |

**Quick checks.** Two calls in three are polls. One that finds nothing changed is as true of the last committed version, so it is answered as of that, with no
quorum (60d27d0). It went in together with the relay, so its own gain is not known. It also brought a bug, which a reviewer found: a run that had waited for a slot took its
fork from such an answer, and a deposed leader could give one older than the run (86d1244).

## Faults and a flood

A tenant of weight 4 floods from 30 s on. Then the leader, a store and ten workers are cut off together, and stay so.

| commit | the flood | the others' commits | shares |
| --- | --- | --- | --- |
| 27fc9af | 10 times its share | no second under 3,300 of 3,750; commit p99 515 ms | no violation. The cluster kept up with 6,250 a second, so no window was judged. 0.66% of ordinary runs were levelled |
| 771dc8d | 20 times | 2,049 in the second of the fault, and 4,872 in the next | Only the flood was refused, and next to no quiet commit was levelled. **Six tenants of weight 1 got 77 to 80%** |
| 6378b6d | 20 times, from 25 s to 75 s | 3,400 to 4,000 in each second; commit p99 127 ms at worst | No violation, and no run killed for fairness. The worst four tenants had 81% |

**The last row is no test of faults under load.** The partition took a minute to apply, and struck at about 98 s, when arrivals had stopped and 500 runs a second were landing.
Its 215 lost runs had receipts 10 s later. The drain ended after 40 s and killed 974 more, among them 34 of the 35 long runs.

In the second row, each of the six had an 800-file commit under way, which is a sixth of its share in a window, and which took 6 to 21 s to land. [large-commits](large-commits.md) has the attempts at that.
33 runs were killed for such commits.

## `commit-path` with 1,000 workers and 400 tenants

| stores | gateways | clients | commits/s | limit |
| --- | --- | --- | ---: | --- |
| 12 large | 40 small | 1 | 10,072 | packets at the stores, before bundles |
| 12 large | 24 small | 1 | 9,185 | not the stores, since three did nearly as well. Probably the small gateways, which have too few runs to bundle |
| 3 large | 24 small | 1 | 8,286 | the same |
| 6 large | 7 large | 20 | 18,189 | the stores' tunnels, at 115 MB/s out. A third of attempts were retries, with 4,000 agents on 500,000 files |
| 39 small | 7 large | 1 or 5 | 700 to 2,500 | see below |

There were not enough large machines for 12 stores and 7 gateways at once, so the gain from 3 to 12 stores was not measured with gateways that keep up.

**A collapse.** With one-core stores, some lost a third of their CPU to their hosts, and whole groups fell behind. Every agent soon waited on one of those.

- **A wrong guess.** Those stores were copying their shards again and again. Raising the threshold for a copy sixteen times changed nothing (1,100 a second), so it was put back.
- Their links queued for over 150 ms, and a pull of the log was given up after that long, with its answer lost: 20 of 22 in one period. A late answer now counts (8354efd): 1,400.
- Each waiting read went to all three replicas after 120 ms, and 1,000 workers probed each store five times a second. Both now ease off (f99bbb4): 2,500.

That is still far below what the sound stores could do. Reads that are ahead of a replica wait there and are sent again, and nothing sheds them.

**On one machine** we gave three stores a part of one core, and 40 workers two cores. `commit-path --scale 0.5` then landed 1,143, 1,343 and 734 a second with 128, 1,024 and 4,096
agents, in one run each. Attempts for each commit were 1.05, 1.45 and 2.15, so attempts a second fell by a fifth from their peak, and conflicts took the rest. Shedding reads
would therefore mend the smaller part. The cause is that seats follow the workers' cores, so many workers keep more attempts open than slow stores can serve, and each
lasts longer. The cure would be seats that follow the stores' latency. It was not built: the same seats carry the fair shares, which have little slack.
