# Forty thousand runs a second

**The first question.** Do the sequencers, stores and gateways carry `tidewater` at scale 10 from 1,000 workers? One machine holds neither that many workers nor that rate,
and several costs grow with their product: the changes that workers' caches follow, the edits of one hot file, and connections. Inline agents ask the same of those roles
as sandboxed ones, on a third of the cores. So the first trial uses them.

    branchyard init --allow-inline --no-cgroups --slots 1000 --sequencers … --stores … --gateways … --workers …
    branchyard bench tidewater --scale 10 --agents inline --duration 150s --drain 60s --seed 8201 --part 1/5 --meet …

Three zones had 3 sequencers of 8 cores, 36 stores of 4, 21 gateways of 3, and 1,008 workers on 84 machines of 4.

## Every worker heard of every change

**At 3cc08e0 the cluster collapsed at once, to about 2,600 commits a second.** We stopped it after 85 s, unchecked. Each store answered 7,000 lookups a second, after 16 s on average,
and its network carried some 260,000 segments a second.

Workers keep their [caches](a-fast-mount.md) true by lists of changes, which come with the replies to reads. Any read could ask, a millisecond after the last. Requests that overlap
carry the same cursor, so each reply repeated all that had changed while it waited. A slower store therefore sent more. Even without repeats, 1,000 workers would each have heard of
some 120,000 changes a second, to save about 80 calls. On one machine, replies came before the next request, and nothing showed.

A cache now has one request out at a time, and a budget: 256 tags for each read that it answered or could have. One that is over its budget does not ask, which costs only lookups.

**Loading was quadratic too.** Twenty million files took 245 s, in 40 imports at once, and filled the deciding thread. Each import that was published made all the others prepare again.
With that mended they took 78 s.

## Inline, at 3a3fe889

Stores now had 6 cores, gateways 4 and worker machines 5. Two minutes of seed 8202 **landed 39,536 runs a second, with no violation** and no short window in 554.

| role | cores that its processes used | of the machines', with tunnels |
| --- | ---: | ---: |
| workers, with the scripts' own 2.3 ms a run | 183 | 250 of 420 |
| stores | 32 to 51 | 93 of 216 |
| gateways | 14 | 41 of 84 |
| sequencers | 6 | 9 of 24 |

It missed the headline's latencies. Commit p99 was 886 ms, and added wait 248 ms at the median. The drain of 60 s was too short for long runs.
Of all commits 0.92% were parked, and [16% of the lockfile's](bugs/stopped-edit-holds-the-lockfile.md). The deciding thread was 45% busy for 80 s, and then 75% for half a minute, in which runs waited.

**The second question.** Where do those waits come from, and what does a sandboxed run now cost a worker machine? A tenth of the cluster, at the same load for each machine,
shows the disks' and the workers' part. Only the whole shows the leader's.

## A tenth of it, with sandboxes

At c5cbdb37, 96 workers on 12 machines of 7 cores landed 3,940 runs a second for two minutes (seed 8203), with no violation. A worker machine spent 12 to 14 ms on a run, of which the agent had 5.
Commit p99 was 189 ms, for two reasons.

**Pools of sandboxes took 40 s to grow,** and runs waited 2.5 s at the median meanwhile. Every new sandbox waited for a loop device: see [scratch-volumes](scratch-volumes.md).

**One slow machine decided p99.** Its host took half of its CPU time, sometimes for over a second. With 0.73% of commits parked, only 0.27% more may be slow.
Gateways steered runs away from a worker only while it had a queue, and a slow worker has none. But its window had noticed: workers whose window had shrunk made 5% of the sampled commits,
and 60% of those over 64 ms. Such a worker now says that it is behind. If all are, as under a slow leader, placement is as before. In 100 modelled mixes from seed 771001,
goodput stayed at 59.4%, and a tenant that never floods was short in 10 against 9.

## A pause that became a collapse

The whole cluster again, inline, at fc9adba9 (seed 8205), now with a profile of the leader every 10 s. Its machines were busier: hosts took up to 3 of a store's 5 cores, and 1 to 2 of the leader's 8.
We also listed the reservations every 3 s, which added to the leader's work. **It collapsed after two minutes,** and we stopped it unchecked.

| second | what happened |
| --- | --- |
| 3 to 27 | stores sent up to 16,000 segments a second again. That is probably the 10 MB lockfile, which every worker fetches once |
| 81 to 86 | all 1,024 buckets of the table of changed keys doubled together, since keys spread evenly. Log entries fell from 300 a second to 22. The run before had slowed at the same second |
| 39, 81 and 118 | each snapshot took 7 to 8 s of CPU, and slowed commits |
| 122 | the leader stood still for a second |
| from 123 | it got 350,000 to 860,000 calls a second in place of 105,000, grew to 23 GB, and landed almost nothing |

**Workers mistook a slow leader for a gateway that was cut off.** After 300 ms without an answer, a worker asks other gateways for the head, and takes the first that replies.
When the leader resumes they all reply together, so nearly every worker moved. It then dropped its old connection and sent every call again, while the leader still had the first copies.
That kept the leader slow, and going back to its own gateway made a third copy. With 16 workers or fewer, nothing is relayed.

A worker may still move, but its calls now stay where they are if the old way still reaches the leader. It asks for the head by both ways, and gives the old one 300 ms more than the new one took.
Leaving a gateway that really is cut off takes that much longer. Leaving a dead one does not.

**One slow gateway slowed all of its workers.** Its host took 1.7 of its 4 cores. Between seconds 55 and 78, 57% of its sampled workers' commits took over 64 ms, against 6 to 14% elsewhere.
Since moving now repeats no call, a worker can afford to choose. After a heartbeat of 50 ms it races its own gateway against the next in its order, and leaves after losing twice by 15 ms.
A slow leader delays both alike.

**The third question.** With those mended, does the whole cluster meet the headline's conditions with sandboxes for ten minutes, and what does losing the leader's zone cost it?
At 12 ms a run, the workers need 480 cores, and half as many again to survive the loss.

## One hot file

At 3a45f7eb we had 42 stores of 5 cores, 27 gateways of 4, and 1,008 workers on 126 machines of 6 (seed 8206). **It landed about 38,000 sandboxed runs a second, and its backlog grew:**
510,000 runs were live after 140 s, where 210,000 should be. We stopped it unchecked. Worker machines were 85% busy, at 16 ms a run. The kernel's memory monitor took an eighth of that.

We first blamed the workers' CPU. But in each of two workers, 105 runs stood in line for the lockfile, and its three stores were full. Two faults fed each other.

- A worker fetched edits for one reader at a time. Readers come 1.2 times a second, so once a call took longer than that the line never cleared. One call now serves all who wait.
- A store keeps a file's latest edits encoded. A request for older ones replaced them, so the next request read thousands of rows again, under the file's lock. A store answered only about 300 such calls a second, after 2 to 6 s. A late request now only adds to them.

A worker also read the whole file again once it was 17 s behind, which is less than its first read took. It now replays four times as many edits before it does that.
That first read remains: 10 GB from three stores, which took 25 s. Only reading a part of the file would avoid it, and that was not built.

**We then cut off the leader's zone,** though the cluster was overloaded. A new leader was elected, and no second was without commits. But its deciding thread stayed full for the 45 s that we watched,
at 100,000 to 290,000 calls a second, and it landed about 10,000 runs a second.

**The fourth question** is the third again, with the hot file and the new leader mended, and 8 cores for each worker machine. One run of eight minutes serves, with the cut in its second half.

## The second trial with sandboxes

This was fa3422f9 (seed 8207), with 1,008 workers on 126 machines of 8 cores. [Ten times the commits](ten-times-the-commits.md) has the changes to the leader and the stores that came before it.
All the changes were tried together, so this trial does not say what each gained.

Of the 285 seconds with commits from second 30 to the cut, 87 had a commit p99 within 100 ms, and 5 an added wait within 100 ms at the median. Three things spoiled the others.

- **The leader's collector.** It allocates 700 MB a second, or 17 KB a run, and collects every 5 s. In those seconds its thread was 70 to 95% busy in place of 45%, and most slow commits fell there. We have not changed that.
- **The leader's host,** which took up to 3 of its 8 cores from second 50 to 70. The backlog then took half a minute to clear.
- **A stall of 5.6 s** at second 243. This time no calls were repeated, and the backlog was gone in 45 s.

Live runs rose from 212,000 to 300,000 in those five minutes, so we cannot say that the backlog was level. Added wait has little room even in a good second: a first attempt took 72 to 90 ms besides its commit.

**The zone.** The new leader led 0.9 s after the cut was ordered. The lost workers' runs began to land 14 s after it, and 191,000 restarted runs landed in all. The worst second's commit p99 in the first 30 s was 4.6 s.
After a minute the rate fell. The leader's thread was then up to 95% busy, with 180,000 to 300,000 calls a second, stores were copying shards, and workers' memory filled:
in one zone, workers lost their lease 68 times. We did not separate those causes. When arrivals stopped, 1.2 million runs were live.

**The stall came again, for 45 s,** and this time in a profile. Each waiter that woke had all the ready ones sorted again. That is harmless until a batch of readers ends and frees tens of thousands together.
They are now in a heap, which gives the same order: the load model's output is unchanged on two mixes. `BenchmarkWakingInTurn`, with 10,000, fell from 1,380 ms to 23.

**The leader then ran out of memory.** A gateway that has heard no leader for 2 s gives each call up at once. But it cancelled the call just after sending it, and tried again,
up to 250 times a second for the list of changes. The stalled leader kept all those calls. Answering them took it from 9 GB to 32, and its machine hung. With one zone gone, that was the majority.
Such a gateway now sends nothing. Neither of these two fixes has been tried at this size.

### The checker's verdict

We removed the workers, restarted the hung sequencer on its own disk with `--force-rejoin`, and ran `bench --check` on the saved history. It replayed 18,365,401 commits and compared 20,352,496 files. **It found violations.**

| of 19,100,978 runs that ought to land | |
| --- | ---: |
| landed | 18,365,401 |
| were refused | 490,770 |
| reached their time limit | 138,960 |
| were killed when the drain ended | 78,291 |
| failed, nearly all at the lockfile | 18,995 |
| ended `worker_lost` | 8,554 |
| were killed for fairness | 7 |

- **Three runs landed that the benchmark had recorded as refused.** The three versions without a receipt, the six files and the counter that differ are all theirs. So, we infer, are one context key and two later runs' reads.
  Each was refused for `live_runs` 43 to 47 s after it was first sent, and landed 5 to 10 s later. That fits a call that ends with an unknown outcome after 30 s: `bench` then sends the id again,
  and takes a refusal of that new call as final, though an earlier copy may still wait at a worker. The history does not record the earlier answers, so a fault in the cluster is not ruled out for those three. We have since [reproduced that sequence, and fixed it](bugs/refused-run-lands.md).
- **19,023 receipts were not expected.** 18,995 runs failed, the first of them 36 s after the cut. Those that we read had found no memory: a worker charges each run 9 MiB for the lockfile, though they share it, and 16% of the lockfile's commits were parked.
  The lack of memory [may be what parked them](bugs/stopped-edit-holds-the-lockfile.md#a-second-way-to-the-same-hold). Other receipts count an interruption that the listed faults do not explain.
- **926 of 4,122 saturated windows were short,** the worst at 30%, in the overload.

Over the whole trial, commit p99 was 5.0 s, added wait was 1.3 s at the median, and 49% of the long runs landed.

**The fifth question.** Which of the causes after the cut lie in the workers and stores, and not in the leader? A tenth of the cluster has the same load on each of those, and an idle leader.
It also says whether scale 1 meets the headline's conditions on such machines.

## A tenth of it loses a zone

At 0a37ac5b, 96 workers on 12 machines of 8 cores took scale 1 for six minutes (seed 9410), and lost the leader's zone for good at second 146.
Over the whole trial **commit p99 was 78 ms and added wait 73 ms at the median,** both within the targets. Before the cut they were about 30 and 57 ms.
The longest gap between commits was 548 ms, and 90% of the rate was back in 5 s. The remaining workers were 62% busy, and had over half of their memory free.
So the workers and stores do not cause the fall at scale 10 by themselves.

The checker found two short windows, at 78 and 79%, a minute after the cut, and nothing else. But seven runs were still live 300 s after arrivals stopped, where the model lands all in 157 s.

**The sixth question.** What do those last runs wait for? The same cluster again, listing the runs and reservations while it drains.

None was stuck. The last were long runs in their fourth to sixth attempts, which took turns of a minute each. In the first trial a long run took 2.7 attempts, against 2.0 in the model with no fault.
Parked commits were released in bursts after the cut, which suggests that holders gave way for shares. We did not confirm that.

**The seventh question** is the fourth again, with the two stalls mended, [workers that bear overload](an-overloaded-worker.md), and a seventh more worker machines. The run lasts ten minutes, and the leader's zone is destroyed halfway.

## The third trial with sandboxes

[The manual](../docs/performance.md#landing-agent-runs) has the command. The trial was of 6f877e46, after `init --shards 252 --slots 700`. Its agent was a [small build](../cmd/scripted-agent/build.sh) of the benchmark's own, which saves 3 ms of CPU a run.
The machines' traffic passed through tunnels that used their own cores.

| role | nodes | cores | busy |
| --- | ---: | ---: | --- |
| workers | 1,008 | 1,152 | 54% |
| stores | 42 | 210 | 43% |
| gateways | 27 | 108 | 44% |
| sequencers | 3 | 24 | the followers 22%. The leader's figures were lost with its zone |

At second 300, the leader's zone was destroyed. These rates are six times those of one load machine.

| | seconds 30 to 300 | the next 15 s | the next 45 | the last 240 |
| --- | ---: | ---: | ---: | ---: |
| landed a second | 39,700 | 35,100 | 41,600 | 32,400 |

The second trial had landed 39,329 a second before its cut and 27,983 at its end.

**Latency was worse than in the second trial,** whose median second had a commit p99 of 175 ms and an added wait of 219. Here the best 15 s had 151 and 140 ms, and the median 590 and 1,100.
We cannot say why: we destroyed the leader's machine before fetching its figures. Nothing had been done about its collector.

**The fall after the cut begins with repair.** Copies began 31 s after the cut and took 20 to 60 s each. The backlog stayed level until the first ones ended.

| seconds after the cut | 0 to 30 | 30 to 60 | 60 to 180 | 180 to 270 |
| --- | ---: | ---: | ---: | ---: |
| the busier sequencer's machine | 50% | 54% | 86 to 93% | 59 to 63% |
| stores | 52% | 66% | 58 to 62% | 59 to 61% |
| workers | 70% | 66% | 63 to 69% | 78 to 83% |

- **The only follower was full.** In a profile, 74% of its 6.6 cores served the log to stores, and 62% was `logfeed.Parse`. A copied shard is as far behind as its copy took.
  Only the last 256 batches are kept parsed, so the follower parsed the whole log again for each of 28 stores. With one of three sequencers gone, every commit waits for that follower.
  The leader's deciding thread was 45 to 76% busy, so our guess that the leader was the wall was wrong.
- **Reads of the hot files probably did not recover.** Runs that edit the lockfile or the changelog are 6% of all, and were over half of one load machine's timeouts.
  One store stayed over 50% busy five minutes after arrivals had stopped. We took no profile of it.

Neither is mended. A limit on the cores that parse would protect commits, but 28 readers need about four cores only to keep pace, so repair might never end.
Copied shards could instead catch up from a replica, or the log could be kept already cut by shard. Five sequencers would leave more followers, which was not tried.

The checker replayed 23,444,583 commits and compared 20,455,238 files. It found no wrong read, file or order, and no refused run that had landed.
Of 23,889,251 runs that ought to land, 236,096 were refused, 154,787 reached their time limit, 53,784 were killed when the drain ended, and one got no receipt in time. None failed for memory or ended `worker_lost`.
It reported short shares, the worst at 75%, and interruptions that the listed faults do not explain.

## What would break first

These are the limits that trials at scale 10 came nearest to.

1. **The sequencers.** The leader's one deciding thread has 25 µs for each run at that rate, and takes 9 under the driver. A failover stops commits for 0.4 s, and its backlog grows with that thread's load.
2. **The workers.** A run took 15 ms of their machines' CPU. Each worker had 4.5 GiB of memory, which nearly ran out under the backlog. A sandbox takes 8 open files,
   so a worker that may open 20,000 holds about 2,000 runs.
3. **One hot merged file.** A typed call on sorted `key=value` lines [gets just its line](hot-things.md#a-hot-merged-file). For any other use, each worker reads the file whole once, and then needs every edit.
4. **The hottest files.** Reservations park 0.3% of commits [in the load model](room-under-p99.md), of the 1% that a p99 allows.
5. **The stores.** A run's lookups grow with their number: about two with 3 stores, and eleven with 36.
6. **The table of changed keys,** at [16 million](../docs/limits.md#commits).
