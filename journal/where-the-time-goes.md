# Where the time goes at full size

**The question.** At the brief's own size, with mounted agents, where does a run's time go, what does the loss of the leader's zone cost, and what do workers do after a power cut?
One machine has neither 252 cores for workers nor a network's round trips, and there the nodes that survive a fault inherit the lost ones' cores.
The smallest cluster that answers is the brief's: 252 workers of one core on 36 machines, 5 sequencers, 9 stores and 3 gateways, in three zones.

## Method

    branchyard init --slots 250 …      # each worker pinned to one core, in a memory cgroup of 3.6 GiB
    branchyard bench tidewater --scale 1 --agents mount --agent-program scripted-agent --duration 200s --drain 120s --seed 7801 --history h.jsonl

That is 4,000 runs a second from 40 tenants on 2M files. Sequencers and gateways had 4 cores and stores 3, so the cluster had 311, and the load 8 more.
The hosts were shared, processors differ by up to a factor of two, and a round trip took 2 ms or more through tunnels that use the machines' own cores.
Each machine's `/proc/stat` was read every second, and `perf` sampled some. Every figure is from one trial.

## Before any change, at 09f51df0

The leader's zone was cut off for good at second 100. The checker replayed 796,524 commits and found no violation, and none of 728 saturated windows was short.

**The limit** of the whole job is the time at which each run would end if it never waited and never ran again: its arrival plus its own time. Arrivals are given, so no cluster can be quicker.
A single run's limit is counted in round trips of 2 ms. It needs three hops and a synced Raft round to be accepted (8 ms), eleven reads in a row and 5 ms of CPU (27 ms), and a synced stage, a Raft round and a reply to commit (10 ms).

| | measured | the limit |
| --- | --- | --- |
| loading 2M files | 19.6 s | not counted |
| the whole job | over 320 s: 83 runs were killed then | 259 s |
| the runs that were live when arrivals stopped: half, 90%, the last | 3.7 s, 18.4 s, over 120 s | 2.7 s, 9.9 s, 59 s |
| sent, to accepted: typical, slowest 1% | 2, 21 ms | 8 ms |
| accepted, to the agent's exit, less its own time | 75, 221 ms | 27 ms |
| commit | 14, 44 ms; over the whole trial 17, 70 ms | 10 ms |
| a first attempt's added wait | 92, 284 ms | 45 ms |
| all runs' added wait, over the whole trial | 136 ms, 21 s | |
| long runs', and wide runs': typical, the last | 60, 193 s; 33, 203 s | |

The single runs are those that arrived from second 20 to 98. The load machine's clock may be 10 ms from the leader's, which moves time between the first two of their rows.

| machines, in seconds 20 to 98 | computing | in the kernel | of those two, sending through the tunnel | waiting for disk | taken by the host | idle | CPU for a run |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| workers | 13% | 24% | 3% | 0% | 3% | 60% | 23 ms |
| stores | 17% | 36% | 13% | 1% | 6% | 40% | 3.6 ms |
| sequencers | 9% | 20% | 5% | 9% | 4% | 58% | 1.4 ms |
| gateways | 14% | 31% | 12% | 0% | 3% | 52% | 1.4 ms |

No machine sent over 18 MB a second. So a run mostly waits, and four fifths of its wait lie inside its attempt. Stores are the fullest machines, and two thirds of their work is the kernel's.

**The last runs waited for others.** All of the last 100 were in their fifth or sixth attempt, and 83 of them, nearly all ordinary, were still live on an idle cluster. They stood behind long and wide runs that held their files.

### A power cut

The same cluster took seed 7802 for 150 s. Every node lost power between seconds 45 and 55, and was started at 68.5. No acknowledged commit and no run was lost.

| seconds | 70 to 80 | 80 | 90 | 100 | 110 | 120 | 130 | 140 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| landed a second | 65 | 2,555 | 5,773 | 3,411 | 6,076 | 3,987 | 10,531 | 7,562 |

In the first 15 s workers were 55% in the kernel, making sandboxes. While the backlog cleared, stores were 24% idle and workers 34%.
Of 947 saturated windows 548 were short, the worst at 31%. When the drain of 45 s ended, 1 of 67 long runs had landed and 14 of 41 wide ones, and 2,800 others waited.

## After the changes, at ede89701

The changes are those to [retries](a-retry-knows-its-way.md), [reads](inside-an-attempt.md), [the log](the-slowest-voter.md), [copies](copies-beside-commits.md) and [backlogs](coming-back-from-a-power-cut.md), and each entry has their gains one by one.
A new cluster of the same shape took seed 7804 for ten minutes, with a drain of 300 s. The leader's zone was cut off for good at second 300.
**All 2,387,231 runs that ought to land did.** The checker found no violation, and none of 5,040 saturated windows was short. The hosts took three times as much CPU as in the first trial.

| | measured | the limit |
| --- | --- | --- |
| the whole job | 746 s | about 660 s |
| the runs that were live when arrivals stopped: half, 90%, the last | 3.7 s, 24 s, 146 s | about 2.7 s, 10 s, 60 s |
| the 24 worker machines that were left had finished: half, 90%, the last | 136 s, 144 s, 145 s | |
| sent, to accepted: typical, slowest 1% | 30, 141 ms | 8 ms |
| accepted, to the agent's exit, less its own time | 73, 647 ms | 27 ms |
| commit | 16, 92 ms; over the whole trial 15, 101 ms | 10 ms |
| a first attempt's added wait | 127, 907 ms | 45 ms |
| all runs' added wait, over the whole trial | 165 ms, 35 s | |
| long runs', and wide runs': typical, the last | 75, 237 s; 34, 360 s | the two typical ones [add up to 81 s](a-retry-knows-its-way.md#the-limit) |

The single runs arrived from second 30 to 295. Every machine has a few of the last runs, so all finish late together.

| machines, in seconds 30 to 295 | computing | in the kernel | of those two, sending through the tunnel | waiting for disk | taken by the host, and from the worst | idle |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| workers | 13% | 27% | 3% | 0% | 10%, 39% | 50% |
| stores | 18% | 35% | 12% | 1% | 11%, 32% | 36% |
| sequencers | 7% | 14% | 4% | 4% | 8%, 16% | 66% |
| gateways | 13% | 28% | 11% | 0% | 14%, 32% | 45% |

**The last runs still waited for others.** Of the last 100, 83 were in their fifth attempt and 16 were long or wide.
The backlog of all runs was 5,075, 7,931, 6,766 and 7,276 by quarter. That of long runs was 16, 24, 43 and 46, so ten minutes do not show that it levels off.

### How much is the hosts'

| a first attempt's typical added wait, ms | the hosts took | 09f51df0 | after |
| --- | --- | --- | --- |
| separate clusters, on quiet hosts | 3% and 5% of workers' CPU before, 1% after | 92, 103 | 68 |
| one cluster on busy hosts, in turn, 45 s each | about 10% | 111, 127 | 113, 102 |
| the same cluster, in the longer trials | about 10% | | 127, 134, 130 |

So the hosts move this figure more than the changes do. Only the second row is a fair comparison, and two pairs do not show a gain. In it, commit p99 went from 81 and 95 ms to 71 and 62, and the stores' CPU for a run rose by 5 and 7%.

### The brief's flood

At 08de7289, on the busy hosts, one tenant added ten times its share from second 15, which made 6,300 runs a second. The leader's zone was cut off at second 58 of 100.
The cluster landed about 6,200 a second before the cut and 6,500 after it, refused nothing, and gave no wrong answer. **Of 366 saturated windows 207 were short.**
The checker named three tenants of weight 1, with 76, 77 and 79%, each at worst in a window that held the cut. That was not traced.

## Beside the targets

| | at 1cf97474 | now | target |
| --- | --- | --- | --- |
| each class that lands, in ten minutes with a lost zone | 13% at worst, in 210 s | 100% | 99.9% |
| its commit p99 | 459 ms | 101 ms; 70 in the shorter trial on quiet hosts | 100 ms |
| a first attempt's typical added wait | 129 to 227 ms | 68 ms on quiet hosts, 102 to 134 on busy ones | 90 ms |
| from the nodes' start to 90% of the rate | 40 s | 20 s on quiet hosts, 45 on busy ones | 15 s |
| short windows in the flood | up to 62, on one machine | 207 of 366 | none |

## What stands in the way

- **Round trips in a row.** A program opens one file at a time, so a run waits for about ten calls, and each meets whichever host is slow. On quiet hosts that is 46 of its 68 ms.
- **Packets at the stores.** In a profile of a store's machine that had 1.7 of its 3 cores busy, the store's own process used 0.54. The rest was the kernel and the tunnel. While a backlog clears those machines are 15 to 24% idle, and the cluster lands 6,500 to 8,000 a second.
  Only fewer packets for a run, or more stores, would raise that.
- **A cold start.** [Attempts now open in turn](coming-back-from-a-power-cut.md), but starts then rise slowly.
- **Long runs take turns with the writers of their files,** and a turn lasts a minute.

## Ten times the size

**The question.** What breaks first when agents with a mount come at 40,000 a second? Earlier trials of that size had agents that read through the socket, in few calls.
Only 1,000 workers and their stores can show what grows with their number.

    branchyard init --shards 336 --slots 700 …
    branchyard bench tidewater --scale 10 --agents mount --agent-program scripted-agent --duration 150s --seed 7811 --part 1/6 --meet …

At 08de7289, 1,008 workers had 1,344 cores, beside 84 stores of 3 cores, 27 gateways of 4 and 3 sequencers of 8. The hosts took 15% of the workers' CPU, and 72% from the worst.
**It collapsed, with no fault injected, and we stopped it unchecked.** The rates are six times those of one load machine.

| seconds | 10 to 20 | 30 to 60 | 120 to 150 |
| --- | ---: | ---: | ---: |
| ended a second, of 40,000 offered | 22,200 | 17,000 | 12,000 |
| the leader's deciding thread was busy | 75 to 88% | 89 to 99% | not read |

In the first ten seconds workers were 72% busy or robbed, making sandboxes, and fell behind. From second 30 they were 53% idle, and stores 50%. They waited for the leader.

**The backlog fed itself.** A run that finds the workers full goes to the durable queue. Ten times a second, the queue asks the leader which of the runs that it has sent are accepted, and names them all.
That took 41% of the deciding thread's time in both profiles, while commits took 37% and then 22%. So the further behind the cluster was, the less it could land.
One gateway also had 116,000 additions waiting for its queue's lock.

Of that 41%, three fifths or more looked for each id among the runs that had ended after the last possible index, which can find nothing. That lookup is gone. Its gain is taken from the profiles, and was not measured again at this size.
The asking itself remains, and grows with the backlog. A worker could tell the gateway of each acceptance, and then nobody would ask. That was not built.

Loading the 20M files took 78 s, and also filled the deciding thread.

## Beside 0.6 on one machine

Commit 4c6a22ff and 1cf97474 ran in turn, three times each, on 32 cores with 50,000 small files. The host withheld much CPU in the last three of the six runs. Cells have each run, in milliseconds unless they say otherwise.

| | 0.6 | now |
| --- | --- | --- |
| a folder's first import | 402, 383, 535 | 570, 597, 692 |
| its export | 762, 661, 815 | 729, 758, 834 |
| importing one edit | 924, 826, 1,077 | 635, 554, 697 |
| a run that writes one file | 28, 27, 31 | 27, 27, 32 |
| one with a check whose set-up left 1,000 files | 45, 40, 44 | 48, 44, 55 |
| `git status`, on a worker that may be cold | 2,715, 2,375, 3,132 | 2,157, 1,961, 2,692 |
| a branch, a commit and a merge, likewise | 1,886, 1,535, 1,960 | 1,331, 1,255, 1,630 |
| the same with a new file | 1,997, 1,720, 1,877 | 1,713, 1,765, 2,218 |
| `tidewater` at scale 0.1 with a mount for 10 s: typical added wait | 1,305, 44, most did not land | 45, 44, 604 |
| `commit-path`, commits a second | 12,880, 14,905, 7,412 | 18,312, 7,551, 9,577 |

No run had a violation. The git rows are not those of [the earlier table](costs-of-exact-fixes.md), whose workers were warm. The last two rows are within the noise.
