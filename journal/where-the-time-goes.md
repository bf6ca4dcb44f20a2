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

## Ten times the size

**The question.** What breaks first when agents with a mount come at 40,000 a second? Earlier trials of that size had agents that read through the socket, in few calls.
Only 1,000 workers and their stores can show what grows with their number.
