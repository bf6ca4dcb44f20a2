# Waking fewer threads

**The problem.** At 9ef6d48 `commit-path` ran at 1.5 times PostgreSQL, and the goal was 2 or more. Workers, sequencers,
gateways and `bench` took 714 µs of a commit's 1,100. Go's own profiler showed nothing that stood out. `perf record -C` on
the cluster's cores did: switching threads and waking them was an eighth of those roles' time, before counting the
scheduler's search for work.

## Result

16 of 32 virtual AMD EPYC cores, sync on, three replicas, checker on. Four alternating rounds, with 10 s measured after
2 s, and fresh seeds. 7522b37 also has cheaper stores and more seats, which this entry does not cover.

| | commits/s, each trial | commit p99, ms | µs a commit: bench | gateways | sequencers | workers | stores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| PostgreSQL 18.6, 64 agents | 8,658, 9,344, 9,068, 9,496, 9,522, 9,667, 9,622, 10,024 | 7.6-9.5 | | | | | |
| 9ef6d48, 512 agents | 13,523, 13,163, 13,370, 14,105 | 19-21 | 68-75 | 110-118 | 137-150 | 299-320 | 339-357 |
| 7522b37, 1,024 agents | 19,615, 19,962, 19,895, 20,728 | 27-29 | 46-48 | 41-44 | 91-100 | 252-271 | 212-239 |

The medians are 1.41 and 2.10 times PostgreSQL's. The worst trial is 1.96 times its best. The four roles now take 430 to
460 µs, where the aim was 420.

## Trials

Single trials of 4 or 5 s on the same 16 cores, with 1,024 agents. One setting gave both 20,556 and 22,111 commits/s, and
the first trial on a fresh machine was about a fifth slower, so the costs of single roles say more than the rate does.
The settings were switches in a trial build, which was never on the main branch.

| step | µs a commit: bench | gateways | sequencers | workers | commits/s | kept |
| --- | --- | --- | --- | --- | --- | --- |
| the start | 79 | 127 | 157 | 335 | 12,112 | |
| socket calls hidden from Go's monitor thread | 68 | 102 | 141 | 316 | 12,993 | yes |
| and gateways and clients rest 4 ms | 56 | 86 | 136 | 306 | 13,666 | on the stream of runs |
| and rests end on a common beat | 58 | 85 | 141 | 310 | 13,620 | no |
| and 128 MiB between collections | 53 | 76 | 135 | 301 | 13,993 | yes, by the rate of allocation |
| those that were kept, with 18 seats a core | 56, 56 | 80, 78 | 132, 131 | 335, 342 | 14,101, 14,309 | |
| and one processor for gateways and `bench`, two for sequencers | 40 | 49 | 115 | 318 | 15,523 | yes, by use |
| and no rests between other nodes | 40, 40 | 51, 55 | 116, 118 | 340, 344 | 15,108, 15,289 | no |

With the stores' changes, and 24 seats a core for a tenant that is alone:

| setting | commits/s | attempts a commit |
| --- | --- | --- |
| as it is | 20,155, 18,297, 20,556, 22,111 | 1.15 to 1.17 |
| 16 seats a core; 18; 32 | 18,373; 18,632; 20,513 | 1.11; 1.12; 1.22 |
| three processors for a store, with and without five for a worker | 19,688, 19,392; 20,517, 19,518 | 1.15 to 1.17 |
| four for a sequencer, a 0.4 ms time slice, and batches every 1 ms | 23,002, 20,463 | 1.16 |

None of those could be told from the first row, so none was kept as a fixed setting.

## Decisions

- **Processors follow use.** A fixed number would cap a gateway's imports, and a
  sequencer at its design limit. Workers keep all theirs: their work comes in bursts and blocks in the kernel, and they
  gained nothing that could be measured. Stores do as gateways do, on the evidence of [their own trials](store-cpu.md).
  A process also takes all its processors back when goroutines wait for 10 ms,
  since on a crowded machine its use of CPU understates its need.
- **A stream rests in proportion to how long its runs take.** A fixed 4 ms would slow a closed loop of few agents. The
  calls of an attempt keep their 1 ms, since time between fork and commit is what causes conflicts.
- **A lost attempt costs less.** With 768 runs in flight, one attempt in seven loses. It used to read the history for the
  winner's name, at about 90 µs in a store, and to stage the same bytes again. The leader now names the winner, and equal
  bodies keep their proofs while the configuration is unchanged.
- **The fork is still the leader's head.** The last acknowledged version would spare a lookup its wait for the stores. But it
  is older by at least that wait, so no fewer attempts would lose. This was reasoned, and not tried.

## Wrong guesses

- That fewer threads gain nothing, as [the first round](commit-path-speed.md) found. That round judged by the rate, which
  seats held down: a run keeps its seat through three syncs, about 28 ms, however little CPU it uses.
- That the rests were what made a call to the leader take 7 to 9 ms, when its sync takes 1.2. With none on the sequencers'
  connections and batches twice as often, it took 7.3 to 7.7. The rest is many small waits for a core.
- That the race detector would not mind hidden system calls. It learns from `read` and `write` that a reply follows its
  request, and without them it reported races in correct tests. A build with `-race` uses ordinary sockets.

## What is left

A tenth of the cores' time is idle, because runs move in batches. More seats fill little of it, and lose more attempts. The
worker is the largest role, and nothing in it passes 5%. It allocates 57 KB in 240 objects for a commit, and its cache
misses the processor's on nearly every file.

## What a busy process batches

Waking a thread costs more than handling a message, so a busy process batches its work. Connections combine their writes and replies,
gateways send runs that need no sandbox to a worker in groups, and the leader logs a batch every 2 ms. Each adds 1 to 4 ms,
and an idle process does none of it. A process also keeps to as few threads as its load needs, and takes the rest within 0.2 s when work comes.
