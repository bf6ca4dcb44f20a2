# A durable queue

Of 1,000 independent runs started from Python on a healthy cluster, 20 to 30% never landed. Workers refused them, and the client gave up after 30 s.
Nothing could hold a run that no worker had room for. The aims were a million runs accepted in 30 s, `status` and `cancel` in 1 s at that size,
95% of the direct rate, and each run landing once when every node is killed.

## Where the runs wait

Only the last of these was built. The others were judged on paper.

| option | why not |
| --- | --- |
| the leader's run table | a million specs would be in every voter's memory and snapshots, and there would be new log records that 0.3 cannot apply |
| one stored row for each run | a million changed keys at the leader, and 125,000 cost units before any run starts. It would let a store answer "is this id queued?", but each ordinary run would then need a second read |
| a mailbox for each tenant | a receive is a commit for each run, on one key. It has no way to skip a run that waits for another, or to find an id |
| a log of the gateways' own | a second replicated mechanism, with its own repair, verify and upgrade |
| **batches of context values** | a million runs are 977 batches. The stores already replicate, heal, verify and collect them, and the leader and stores of 0.3 need no change |

What makes that enough is that a run id starts once. The queue need not record that it has started a run, or even that one has ended: the receipt says so.
Saved outcomes are only a cache, so a run costs the queue no write of its own.

Three things had to give way to the queue's commits.

- They pass a pause, the quota of live runs and the holding of commits. Otherwise a paused tenant could not cancel, and a tenant at its quota could not queue.
- They change no range of context keys. Otherwise an agent that listed the context would lose to a save every 5 s, and would then reserve the range and park the queue.
- They take version numbers. `log` and `watch` hide them, so versions there can have gaps. The benchmark's checker demands that a receipt explains every version,
  and was left as strict, which is why `chaos --campaign` is a trial of its own.

## Who starts them

One gateway schedules each tenant, by rendezvous hashing over the gateways that the leader counts as alive. One scheduler for the whole cluster would have
made ids easy to check, but would put every queued run through one process. Choosing by whom a gateway can reach would take over sooner than the 10 s lease,
but two would then schedule through a one-way partition, and `--parallel` would double.

Each write reads a token that the last one wrote, so a scheduler that was replaced fails at its next write. The token also settles a lost reply: if it is the new one, the write landed.

Every gateway keeps a hash of each queued id, so that `run --id` of a queued id starts nothing and an ordinary run asks nobody. At first each addition made every gateway list
the open campaigns. A listing asks every shard, and `init` had just begun to make 240. Now the writer names the one campaign, and a listing follows only a change of a root key.

## How many to send

Workers were going to report their room. That proved needless. The scheduler asks the leader every 100 ms which of the runs that it sent are live, and lets a base
(4 for each worker and 1 for each core, up to 16) plus twice a tick's progress be unconfirmed. The window triples in each tick while workers take runs, and shrinks to the base when they do not.

The first version asked only about runs that had waited a whole tick, to spare the leader. That halved the pace of opening. For 1,200 runs that sleep 2 s, the queue's
rate over the direct one was 0.96, 0.89 and 0.88. Asking about all gave 0.94, 1.00 and 0.92, and once 1.69 when the direct half was disturbed. What remains is about 0.3 s at the start of a campaign.

## Cancel

A million receipts take a minute, so they cannot be what `cancel` waits for. It stores one number, below which every run is cancelled, and kills the live ones.
`status` counts the rest as killed, since they can get no other receipt. They are written in the background, or at once for a run that someone asks about.
`retry` has to wait for them all. Its first version gave up after the client's 30 s.

## Bursts

Longer patience in the clients would have landed the burst, and left each caller polling with nothing accepted. Instead a gateway moves a run that workers refuse to the queue,
if the request has a header. It began as a field, but a gateway of 0.3 rejects JSON with a field that it does not know. All 1,000 runs of the burst now land.

Python also raised `OutcomeUnknown` for plain refusals. After 15 s of silence it hung up and asked again, and the first request might still have been accepted.
It now leaves the first open, so it hears that one's refusal too.

## Measured

Ten processes and the client shared 4 cores of a machine whose load average was 100 to 160 on 32 cores, so wall times are pessimistic and ratios are noisy.
`internal/check/queueload` made these figures, and later, on idle cores, those [below](#on-idle-cores).

| what | result |
| --- | --- |
| accepting a million | 9.6 s from the command line at a load of 60, of which 8.4 s was one gateway's CPU. 18.7 s with `queueload` at a load of 145. 24.6 s from Python, with a predecessor on each line and 240 shards |
| memory for a million | the scheduler peaked at 570 MiB (710 with a fast drain), and the other gateway at 140 to 160 MiB |
| 2,000 single runs from 32 Python threads, while they also ran | 6.5 s. One alone takes 30 to 50 ms |
| loading a million after a restart | 6 to 7 s until `status` answered. It now answers before most ids have been looked up, which was not timed |
| earlier drain ratios, inline | 0.82 to 1.41 in ten pairs, with direct windows of 512 to 8,192. The two below 1 were 0.82 and 0.86 |
| earlier drain ratios, a shell command | 0.93 to 1.40 in eight pairs |
| runs that sleep 2 s | 1.01 to 1.03 for 5,000 runs |
| `chaos --campaign --seed 31907 --only gateway,worker,all,kill:zone,kill:leader`, with a backlog of single runs | 21 faults and 14,464 runs with no violation. Five ended `worker_lost` |
| `chaos --campaign --seed 8046 --only gateway,worker,all,zone,leader` | 32 faults and 19,059 runs with no violation. Four runs ended `worker_lost`, and none landed twice |
| every node killed five times in 22 s (`--seed 5 --only kill:all --faults 5`) | of 685 runs, none landed twice, and 23 ended `worker_lost`. Each of those had lost two workers. The trial now demands that |

Ratios above 1 do not mean that the queue is faster than the cluster: the direct client shares the cores, and its window is fixed.
The first chaos trial reported that nothing committed behind a delayed leader. Its own probe gave up after 1 s, and now waits for 10.

## Left undone

- Batches of an addition that failed halfway stay until that campaign is added to or removed.
- Parsing is on one thread.

## On idle cores

These are from a local cluster of ten processes and its client on 8 cores, with `go run ./internal/check/queueload accept` and `drain`.

| what | measured |
| --- | --- |
| accepting a million runs | 11.8 s. Another tenant's commit p99 was 23 ms meanwhile, and 39 ms while they drained |
| `status` and `cancel` at that size | 9 ms and 0.31 s. The receipts of the cancelled runs took 56 s more |
| the rate of a campaign, over that of the same runs sent directly | 0.98 to 1.11 for inline agents, at about 12,000 a second. 1.06 to 1.36 for a short command, at about 1,700 |

A campaign takes about 0.3 s to get up to speed.
