# Who falls short, and why

**Problem.** With [a queue for each resource](a-queue-for-each-resource.md), half of 200 modelled mixes still had a short window. The model now sorts them by circumstance.
A *quiet* tenant never floods. A mix can be in several rows.

| short while, `-seeds 200 -from 700001` | for anyone | for a quiet tenant | what traces of single runs showed |
| --- | ---: | ---: | --- |
| a flood reserves | 29 | 9 | others' commits waited a whole attempt for its holders |
| sandboxes are full | 27 | 5 | a flood's ordinary runs queue behind its own sleepers |
| a fault is recent | 24 | 11 | slow stores keep a tenant's reads behind its own commits. Then its woken runs share its CPU equally, and all end late |
| a flood rewrites one file | 18 | 6 | readers lost four times before they reserved, and then waited up to 20 s |
| cores are full | 12 | 0 | a flood gets 94% of its CPU, and under 95% it is owed commits too |

## Kept

These seeds were used for tuning. A difference of four mixes is noise.

| change, each on top of the last | short | for a quiet tenant | 50 mixes of `-flood hot-writer`, for a quiet tenant |
| --- | ---: | ---: | ---: |
| none | 98 | 31 | |
| a flood's holders are no longer respected at the pace of its share | 98 | 24 | 14 |
| reserving by rate of loss, and a batch starts before other writers | 102 | 27 | 10 |

- **The token buckets for a flood's reservations are gone,** and the leader's account of CPU with them. The flood was short in as many mixes either way. It is now shorter: its worst short windows have
  32% of its CPU and 35% of its commits on average, from 38% and 45%. This supersedes the rations of [tenants-within-their-shares](tenants-within-their-shares.md).
- **One rule says who reserves early:** the loser's tenant loses to others far more often than the winner's. It replaces two that waited for a backlog or for lag. It gains only beside a hot writer.
- **A batch that had started was woken after older writers,** and each of those took the file in turn. That was a bug in the phase-fair lock. Its fix was not measured by itself.

The load model's `coding-agents` has the same paid passes and waits on two seeds. `tidewater` at a tenth has a p99 of added wait of 17.5 s against 17.3, and 27.4 against 26.8 with a backlog.

## Tried, and not kept

The first four ran on 120 mixes of `-mix apart`, where 46 were short, and 14.0% of windows.

| trial | result | why not |
| --- | --- | --- |
| credit for CPU of 3 ticks, from 20 | 46; 15.4% | no gain. A credit of 6 or of 60 ticks made the crowd worse |
| a tenant that is behind in CPU passes the gate for starts | 46; 14.1% | its reads then wait at the stores instead |
| such a tenant may use the reserve of sandboxes | 44; 11.6%, and a point of goodput | one tenant could then pass `--slots` |
| pacing sleepers from the cores that others leave (53bf1e1c) | 45; 12.9% | it overloads a worker whose cores do work that it does not see |
| a priority of 3, from 8 (14a703a8) | 97 and 22, against the last row above | beside a tenant that prints without end, another's part of a busy worker fell from 70% to 58% |

**A wrong guess:** that floods harm quiet tenants by outranking them. Forbidding that changed no count, and nor did aborting holders at 10% of lag.

The model sees a run fall asleep at once. With the worker's real sampler in it, the first row of the kept changes had 109 and 39, or 105 and 34 with no suspended samples. That also draws other runs for each seed,
and the model's test of a wide commit then got 60%: such a commit of a light tenant takes a second of CPU and a second of the stores. So **wide commits are not solved,** and the model flatters a little.
It was left as it was, so that counts compare.

## Results

On `-seeds 200 -from 880001`, mixes short for a quiet tenant went from 28 to 20, and those short for anyone from 99 to 98. Goodput stayed at 55%. **The aims of 10, 60 and 66% are missed.**
Only the priority of 3 was also played on those seeds: 24 and 93.

On real processes, four workers shared four cores. The quiet runs of `noisy-tenant --rate 150 --duration 30s` were dealt to 39 tenants. Each cell is one trial with its own seed, and no warm-up:
how many of the 39 had a short window, the worst, and the load average of the 32-core machine.

| flood | no fault | the leader and a worker killed |
| --- | --- | --- |
| `commits` | 35, 13%, 273 | 13, 42%, 607 |
| `cpu` | 1, 74%, 393 | 35, 11%, 292 |
| `sandboxes` | 3, 56%, 442 | 1, 77%, 284 |
| `conflicts` | 0, 93%, 167 | 0, 89%, 115 |
| `paths` | 0, 88%, 95 | 1, 75%, 76 |
| `failures` | 0, 83%, 79 | |

So the promise is not shown. The four worst trials were worst in their first seconds, and how much of that is the machine's load was not traced. With a priority of 3, at loads of 74 to 101, six trials had 0 to 2 tenants short, and 74% at worst.
A seventh, at 233, had 21. At `--rate 250`, four of that build's seven trials had none, at loads under 175, and the others 4 to 30.

Beside a tenant that prints without end, one that is owed 90% of a worker gets 76%, where 0.3 gave 88%. That was not traced either.

## Rules and constants

There are 28 rules and 69 named constants, against aims of 15 and 50. The rules are model-labelled, and leave out backpressure. The constants include its limits.

- **Workers, 19 and 52.** CPU: tags, refunds, the discount. Gates: starts, commits, credit, holders, leases, the window, its quicker target. Starts: the queue for CPU, that for calls, pacing sleepers, extra turns.
  Sandboxes. Memory: claims, room beside sleepers, the sender. Spreading runs.
- **The leader, 9 and 17.** Reserving by loss, outranking, floods, tolerance, a share at stake, a stalled tenant, tenants that wait alike, holding for too long, pacing commits.

Sleepers are still paced. Serving a tenant's woken runs in order would replace that, and should help after faults. It needs a CPU group for each sandbox.

## The known cases, and their trials

**No scheduler can keep** 80% for work that is not ready, unless it idles the other tenants. Runs that sleep in every sandbox land no faster than sandboxes come free.
A run that thinks first is owed CPU before it asks for any. A long reader cannot land while another tenant keeps rewriting its files. Nobody knows of the runs at a gateway that is cut off.
And if the scarcer resource changes within a window, one of two floods is short though each had half throughout. The judge counts all of these as misses.

The model `go run ./internal/check/sharemodel -seeds 200 -from 573001` plays hostile floods and faults on clusters of 2 to 8 cores. There, 105 mixes have a short window, and in 28 a tenant that never floods has one, at a goodput of 60%.
Shares are known to fall short in these cases. Each figure is of one trial, and is no lower bound. Those of the audit and `chaos` were matched to a case by their load and time, and not traced.

| who falls short | when | share | shown by |
| --- | --- | ---: | --- |
| any tenant with a backlog | sandboxes are the limit, and runs sleep in them | 41% | `faults/run sleeping-runs-short-share` |
| a flood | its runs compute for seconds, on a few cores | 20% | [the audit's](../internal/check/audit/README.md) `cpu`, with no fault |
| a tenant with few runs | they compute for seconds beside a flood | 71% | `sharemodel -mix builds -seeds 12 -from 573001` |
| a flood | it lands far fewer commits for its CPU than another, and its CPU dips under 95% of its share | 18% | `sharemodel -from 15 -faults=false` |
| a flood | each of its runs reserves hundreds of files that others write | 54% | `sharemodel -from 27 -flood reservations -faults=false` |
| long readers | a flood keeps rewriting their files | 65% | `sharemodel -from 17 -flood hot-writer -faults=false` |
| any of 40 tenants | all are over their shares, and their runs sleep for seconds | 59% | `sharemodel -mix crowd -seeds 9 -from 573001` |
| a tenant with few runs | its wide runs reserve or rewrite files that another tenant keeps changing | 0% | the audit's `full`, with no fault |
| any tenant | a window ends just after a fault | 35% | the audit's `basic`, after a blackout |
| any tenant | its runs wait at a gateway that is paused, cut off or being replaced | 3% | 0.3's `chaos --seed 8412` on eight cores, after a gateway was muted and a worker's link delayed |
| any tenant | its commits are parked for minutes behind agents that rerun | 66% | `bench coding-agents --scale 0.05 --pace 0.05 --duration 150s --seed 7110 --agents inline` |
| a small tenant | workers have room, and reservations hold up a few of its commits, or hold up the holder's tenant as much. No holder is aborted for those | 15% | `loadmodel -mixes 1 -seed 81001 -scale 0.03 -duration 3m -shares` |
