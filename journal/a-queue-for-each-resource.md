# A queue for each resource

*The order of starts, the tag and the pacing of sleepers are superseded by [one-account](one-account.md). Refunds and the long credit for CPU are superseded by [shares-across-workers](shares-across-workers.md).*

**Problem.** A share was decided when a run started, in one blended unit, seconds before the work happened. Weights driven by the leader's measure of lag then chased the error.
That took seats, boosts, overdrafts and the pacing of sleepers, and 107 of 200 modelled mixes still had a short window. Nothing looked at memory, so of 40 agents of 200 MB on a 4 GB worker, 24 were killed.

**Design.** CPU, commits, starts, sandboxes and memory each have a fair queue, and a tenant starts a run when its own queues are short. It supersedes the workers' half of [one-measure-of-lag](one-measure-of-lag.md).

| replaced | by |
| --- | --- |
| seats, of which a costly run took several | a count of each tenant's runnable threads, and two gates: one for starts, one for commits |
| weights that doubled for each 5% of lag, and eight times the weight for a tenant within its share | a tag of CPU at each worker. Behind virtual time is 8 times the weight, and ahead an eighth |
| overdrafts of sandboxes and seats for tenants that lag | nothing |
| one budget of time and one of sleepers for the whole worker | a token bucket for each tenant whose runs sleep |
| the leader's list of lags in each heartbeat | nothing |

The latency window stays, as the size of the gates. So does the leader's half: who yields, rations, and the holding of commits.

## Each part by itself, in the model

`go run ./internal/check/sharemodel -from 910001`. These seeds were used for tuning. The switches are in bfa9089. A difference of three mixes is noise.

| 80 mixes of every flood | short | for a quiet tenant | windows short |
| --- | ---: | ---: | ---: |
| the first draft | 46 | 14 | 26.1% |
| with work on a tenant's behalf in its tag, three levels of weight, and the discount | 41 | 10 | 18.9% |
| that, without the discount | 43 | 11 | 21.0% |
| that, without longer credit for a tenant with a backlog: dropped | 41 | 10 | 19.6% |
| that, with refunds for attempts lost to others: kept | 38 | 9 | 17.5% |
| that, with twice the queue for CPU and half that for calls | 37 | 9 | 19.3% |

- **Virtual time as the highest tag** was wrong. One run of a light tenant moved it past everyone, so all were behind and none had priority.
- **A window on live runs,** of twice the rate times the sleep, made 25 of 60 mixes short against 22 without it.
- **Charging a commit for an attempt that its own tenant stopped early** gained nothing.
- **The discount** is the old cliff at 95%: two floods with unlike runs each got 93 or 94% of their CPU, and one was then judged on commits. It helps two floods, and not forty.

A prototype in the model alone had 18 of 60 mixes short where this had 22, on floods that touch no other tenant's files. It ordered runs within a tenant, pooled tags across workers, and saw a sleeper wake at once.
Its goodput of 62.6% against 56.1% came half from letting a flood use three times `--slots`: with 1.1 times it was 59.5%. That was not copied, since it only renames the limit.

## Sleepers still need pacing

The first version had none, and the mixes above did not miss it. *Crowd* did: 40 tenants that are all over their shares, with runs that think for 3.3 s. A tenant whose queue for CPU dipped started its whole backlog
before any of it woke. The switches are in 2c4f00d.

| 8 to 12 crowds | windows short | median worst | goodput |
| --- | ---: | ---: | ---: |
| 0.3 | 7.0% | 77% | 95.9% |
| no pacing | 28.8% | 65% | 95.4% |
| no pacing, and no commits held at the leader | 35.5% | 56% | 95.2% |
| paced only while the queue is too long, in inverse proportion | 15.9% | 64% | 96.7% |
| paced while there is a backlog, from 1.5 times the ends with no queue to 0.5 with twice the wanted one, which lasts as long as they sleep | 10.3% | 71% | 97.9% |
| the same, with twice the wanted queue | 10.0% | 71% | 95.9% |
| from 2 times to 0 | 19.5% | 67% | 97.7% |
| the prototype | 2.9% | 86% | 99.1% |

That queue then proved too long on real processes. Forty tenants offered `tidewater`'s runs to four workers on four shared cores, and one flooded tenfold. One trial each, with the machine's load between 90 and 185:

| | windows saturated, and short | worst | quiet tenants' median added wait |
| --- | ---: | ---: | ---: |
| 0.3, which happened to be hardly saturated | 19, 0 | 84% | 50 ms |
| a queue as long as the sleep, and a priority of 32 | 405, 98 | 56% | 520 to 710 ms |
| a queue of a quarter of a second, and a priority of 8: kept | 322, 13 | 71% | 120 to 240 ms |

Each change alone gave about 150 ms in a shorter trial. Hundreds of a flood's runnable processes slow other tenants whatever their weights, which the model does not show. The cause was not traced.
The last row did not lower the weight of a tenant that is ahead, which the kept code does. Raising the credit for CPU from 3 ticks to 20 was a wrong guess at the cause, and was kept since the model shows no harm.

**So the crowd is worse than in 0.3.** The kept code has 10.5% of windows short, a median worst of 71% and a goodput of 98.9%. The likely cause is that the kernel shares a tenant's CPU equally among its woken runs, so they end in clumps. The prototype served them in order.
A CPU cgroup for each sandbox could do that. It was not tried: a starved run still uses up its time limit, and may hold a lock in the build cache.

## Finishing in order

A codemod edits and builds each package of a real Go module, on one worker of four cores with a warm cache. The machine was loaded, so only neighbouring trials compare.

| a tenant's queue for CPU counts | packages | four at a time | all at once | runs under way |
| --- | ---: | ---: | ---: | ---: |
| runs | 222 | 44 s, 62 s | 60 s, 71 s, 106 s | 5 to 8 |
| runnable threads: kept | 100 | 26.6 s, 26.5 s | 26.7 s, 29.5 s | 3 to 6 |

Counting runs was not enough: each build fills the cores alone, and those beside it compile the same dependencies. Before either, a sandbox that was once seen asleep, perhaps in a call to the mount, was seldom looked at again.
With a queue of only one thread more than the cores, five long builds would keep out their tenant's `ls`. So the queue grew by one for each 2 s of its youngest run's age, which [extra turns](#extra-turns) now include.

## Memory

A run claims the mean of what its tenant's runs hold, or of their recent peaks. That alone landed all 40 agents on four cores, because only five start at once, and they are measured before the next.
On 32 cores, 33 would start unmeasured. So in a burst each claims 256 MiB until it stops growing.

- Letting a tenant below its part always start would share memory sooner, by evicting half of another's runs. Waiting loses no paid work, so it waits.
- Runs that start small together and grow much later are still evicted the first time. Starting an evicted attempt again would cure that, and needs the leader.

## Extra turns

Two trials were worse than 0.3. Each start reset the youngest run's age, so a short run waited with the square of the number of long ones before it. And a sender was taken to be as large as the receivers that waited for it, so none went on.
Both guess that a run is like its tenant's others, and that those will end. Now the newest arrival gets an extra turn when the youngest run has lasted a second, and a second more for each extra run still going.
For memory, the others must all be asleep and have stopped growing. A backlog's extra turns stop once 70% is held, which keeps the rest for new arrivals. The size of ended runs still counts in full, so an eviction teaches it.

| one worker of four cores, on a loaded machine, one trial each | 0.3 | before | now |
| --- | ---: | ---: | ---: |
| `echo` behind ten spinning runs | 0.1 s | 40 s | 1.7 s |
| behind three of four threads each | 0.1 s | 23 s | 2.0 s |
| the sender to 14 receivers of 150 MB under a cap of 3 GB, 8 s after them | 0.4 s | never | 0.3 s |
| the same, sent straight after them | | | 2.9 s |

The first version, in f65ac79, gave every waiting run such turns, newest and oldest alternately. Runs that only hash lost nothing by it. Builds did, probably because more of them compile the same dependencies.
So one of a batch overtakes, and if it lasts, the rest keep their order and the old pace.

| 45 packages of Go's library sent at once, with a cold cache, side by side | before | with extra turns |
| --- | ---: | ---: |
| for every waiting run | 52, 35, 35 s | 61, 57, 50 s |
| for new arrivals: kept | 42, 37 s | 49, 36 s |

Four at a time took 23 to 33 s in other trials, so with a cold cache neither is within a tenth of a throttle. The cause was not traced, and the warm codemod was not repeated.

- **A small run can still wait for good** when sleepers hold over 70% and one more like them would pass 85%: six of 350 MB under 3 GB, in a trial of the first version. Starting it regardless would evict one run for each agent that arrives at a full worker.
  Telling the two apart needs to know that the sleepers wait on mailboxes, or an evicted attempt that starts again. Neither was built.
- **The cost:** a run that takes over a fifth of the memory can start beside sleepers like it and cause an eviction, until such runs have ended there.
- A short run in the middle of a batch of long ones still waits its turn.
- In the model, `-seeds 30 -from 940001` had 11 short mixes and 20.0% of windows short, against 12 and 18.6% before. Tenants that never flood fared the same.

## Results

`-seeds 200 -from 930001`, which were not used for tuning, under the [stricter judge](bugs/judge-is-lenient.md). The leader's rules for reservations also changed between the two.

| | 0.3 | now |
| --- | ---: | ---: |
| mixes short for a tenant that never floods | 42 | 36 |
| short for anyone | 105 | 105 |
| mean goodput | 55.6% | 56.4% |
| mixes in which those tenants' p99 of wait to start is over 2 s | 12 | 1 |
| named constants in admission and the worker's meters | 50 | 48 |

**The aim of 10 and 60 short mixes is missed, and so is that of half the constants.** Most that remain have floods that contend for files, fill the sandboxes, or compute for seconds on one or two cores.

On real processes, `noisy-tenant` at `--rate 150` had no short window in nine variants, all but `reservations`, with one seed each. The worst for a quiet tenant was 94%. That was before the priority went from 32 to 8.
`commit-path` landed 2,736 and 2,212 commits a second with 256 and 4,096 agents, and 0.3 beside it 2,348 and 1,883. The leader had changed too.
With 40 tenants, a tenfold flood, and the leader and a worker killed, the kept code had none of 310 saturated windows short, and 84% at worst, in one trial. Nor had it any of 255 with no fault, on another seed.
The codemod over 100 packages then took 33.8 s at once, 31.0 s four at a time, and 31.7 s two at a time.

## The finer rules

[The manual](../docs/tenants.md#shares) says what a tenant sees. These are the rules and thresholds behind it.

| resource | how it is shared |
| --- | --- |
| CPU | By weight. A tenant is charged for its agents, and for the reads and commits that they cause. One that has had less than its share goes first. So does one that uses little of the whole cluster, however much it uses of this worker |
| commits | By [cost](../docs/tenants.md#cost). While the stores or the sequencers answer slowly, finished attempts wait their turn at the worker. One that holds reservations does not |
| starts | By the reads and calls that a tenant's runs cause. They wait only while the cluster answers slowly |
| sandboxes | Any tenant may fill `--slots`. One then starts [beyond that](../docs/limits.md#on-one-worker) if it holds less than its part, or gets less CPU or fewer commits for its weight than another tenant |
| memory | A run starts when there is room for what its tenant's runs have lately needed. See [sandbox.md](../docs/sandbox.md#limits) |

- **Extra sandboxes** go up to three times `--slots`, or what the limit on open files has room for, and are at least a tenth of all. A tenant that takes them because it gets less than another leaves every tenant its part.
- **Extra turns** are [described above](#extra-turns). The oldest run gets a turn between two that overtake. A run that sleeps does not count as keeping a core busy.
- **Reserving from the first abort** starts when a tenant loses attempts to others 30 points in 100 more often than the winner does.
- **A refusal for `share`** has three causes. Runs have queued for over 10 s, in a queue that still grows and is the longest of its kind for its weight. Or they have queued for a minute.
  Or the queue holds 2,048 runs, and more than 10 s of work. For a tenant that has its part of the sandboxes, or of the 50,000 inline places, 32 runs or twice that part are enough, whichever is more.
- **`--max-bytes`** counts each receipt's bytes past 4 KiB.

A gateway still reads a request that is past one of its tenant's [limits](../docs/limits.md#at-a-gateway), in case it repeats a run that was accepted. With 2,000 such calls open, or 50,000 such repeats, the answer is `unavailable`.

A tenant that is being refused gets one new run in for each that ends. Time lost to an election or a stall does not count toward a refusal. A receipt's `levelled_us` is the part of `parked_us` for which its commit was held to land evenly.

These metrics show where runs wait:

| gauge | meaning |
| --- | --- |
| `branchyard_worker_unadmitted_runs` | runs in the queues |
| `branchyard_worker_window_seats` | how many runs may be starting at once, and how many committing. If it is small, the stores or the sequencers are the limit |
| `branchyard_worker_seats_taken_ratio` | how much of that is in use. At 1 or more, runs wait to start or to commit |
| `branchyard_worker_queued_commits` | finished attempts that wait to commit |
