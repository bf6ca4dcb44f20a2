# Shares across workers

**Problem.** Each worker divided its own cores by weight, which is fair only to a tenant that has work on every worker.
A tenant with one build going was held to its weight's part of that one worker, though it used a hundredth of its share of the cluster.
The model's mixes have two to four workers, so they hid this. `sharemodel -mix builds` has 64 workers and 40 tenants, of which one floods.
With 2 to 4 cores a worker, 98% of its windows were short. The same cause slows a light tenant's wide run.

**Design.** Workers already report each tenant's work in their heartbeats. The leader sums it over about two seconds, and divides by weight.
It answers with each tenant's ratio to a mean of those sums, in which each counts by its work. A worker multiplies a tenant's work by the square of that ratio before it adds it to the tenant's tag.
A tenant with a backlog at that worker, or with more threads than its cores, pays in full, and so does everyone while the leader is silent.

| option | verdict |
| --- | --- |
| A longer credit at each worker | 3 s of it made 50 of 80 mixes fall under 90%, against 40 with 1 s. A build would need minutes |
| Workers pool their tags at each heartbeat | Not built. The build uses up its credit in one tick, and then waits half a second |
| A flag for tenants below their share | Not built. It comes a second late, so two busy tenants would take all the cores in turn |
| **A price that follows the ratio** | Chosen |

On three real workers of one core each, one spinning run beside a flood of the same weight got 79 to 86% of a core, against 49% before. Its share is the whole core.
The price is proportional, so it leaves such a gap when a tenant asks for nearly as much as the busiest. Two tenants with weights of 3 and 1, and no backlog, stayed within a point of 75% and 25% in each second.

## Each part by itself

These seeds were used for tuning: `-from 700001`, and for the last two rows `-from 561001`. The switches are in f736dd0c. A difference of four mixes is noise.

| `-mix builds`, 8 or 16 cores a worker | windows short | those of `-mix crowd` |
| --- | ---: | ---: |
| no price | 16.7% | |
| the ratio, or its square | 2.7%, 2.7% | |
| the square of the ratio to the largest sum (0f44aa8c) | 1.4%, from 17.8% | 15.1%, from 5.9% |
| to the mean: kept | 0.6% | 4.7% |

The largest sum in a crowd is some light tenant's burst. Everyone else then looked light, and paid a quarter whenever its backlog emptied. We first blamed the shorter credit, but the long one gave 28.7%.

| 120 mixes of floods | short | for a tenant that never floods | windows short | goodput |
| --- | ---: | ---: | ---: | ---: |
| before | 52 | 14 | 19.8% | 57.3% |
| prices, a credit of 5 ticks for 20, and [extra sandboxes](sandboxes-by-yield.md) | 51 | 8 | 18.6% | 58.2% |
| that, and a backlog pays in full | 46 | 10 | 18.8% | 58.0% |
| that, without refunds for lost attempts: kept | 45 | 9 | 18.8% | 58.1% |
| the second row without the discount | 55 | 10 | 19.4% | 58.2% |
| with no commits held at the leader | 51 | 8 | 18.8% | 58.2% |
| with the price on commits too | 57 | 13 | 19.0% | 58.4% |
| with a plan of CPU in place of the pacing of sleepers | 53 | 12 | 17.0% | 54.8% |

- **Refunds are gone.** The leader's sums already leave out attempts that lost to other tenants.
- **Holding commits stays,** since without it 42% of the crowd's windows were short, against 25%. Both had the plan.
- **The plan lost.** It booked each run's usual CPU as the run started, and served those bookings by max-min. One rule then covered runs that sleep and runs that do not.
  But the crowd had 13 to 30% of its windows short, by the burst allowed, against 15%. On one real worker of three busy cores, `tidewater` with a flood had 61 of 301 short, against 3 and 9. So sleepers are still paced.
- **No gain,** on 80 mixes of `-mix apart` where 29 were short: a priority of 32, a queue for CPU of 1.5 s, a discount of 0.7, and reads before commits. Each left 29 to 31.

## A tenant that wakes

At first only a backlog paid in full. Runs that woke together then paid little until the leader's sum had grown, and a busy tenant got 76 to 80% of its share. Each figure is one trial on three real cores.

| cure | the busy tenant's share, beside a weight of 3 and of 10 | verdict |
| --- | --- | --- |
| A rise in the sum counts at once | 83%, 70% | Lost, and not committed |
| Divide the ratio by the same ratio on this worker (668148b8) | 97%, 99% | Lost: it delays a run's first half second, and the model's wide commit fell to 55% |
| More threads than cores pay in full | 94%, 91% | Kept |

## Results

These are `-from 573001`, which was used only to choose among the cures for a tenant that wakes. The leader's rules for reservations differ slightly between the columns.

| | before | now |
| --- | ---: | ---: |
| 12 of `builds`: windows short, and the worst | 21.3%, 42% | 1.5%, 71% |
| 9 of `crowd` | 3.3%, 61% | 4.3%, 59% |
| 200 mixes of floods: short for a tenant that never floods, and for anyone | 27, 98 | 28, 105 |
| their goodput | 58.5% | 59.8% |

**So the gain on small clusters did not hold on fresh seeds, and the aims of 10, 60 and 66% are missed.** In 35 of those mixes a flood reserves what others write, and in 24 one rewrites a single file.
Sandboxes are full in 29. Many of the rest are a flood at 91 to 94% of its CPU, which is then owed commits too. The prototype that set the aims has 18 of the 80 `apart` mixes short,
though it serves each tenant's runs in order and gives the stores separate queues for reads and commits.

Prices and extra sandboxes add two rules, and refunds were one. There are three more named constants than before. The aims of 15 and 50 are missed.
A light tenant's wide run now pays little for its CPU, but its commit still pays in full at one worker's gate. That was not measured by itself.

## Forty tenants on real processes

Four workers shared eight quiet cores. The quiet runs of `noisy-tenant --rate 500 --duration 25s` were dealt to 39 tenants, and the last flooded tenfold, in each of the nine variants that touch no other's files.
There were 47 trials, each with its own seed. In 24 the leader and a worker were killed at 14 s. **None of the 39 had a short window, and their worst was 88%.**
The flood itself fell short in 14 trials, all of `failures`, `sandboxes` or `conflicts`. The trials span this work, and precede the cure for a tenant that wakes.
Four trials of the code before it passed too, so [the earlier misses](who-falls-short.md#results) probably came from an overloaded machine and a third of the rate.

## A batch sent at once

A codemod edited and built 100 packages of a vendored Go module, with a warm cache, on one worker of three cores. The machine's load fell meanwhile, so only neighbours compare.

| in order: at a time | 3 | all | 2 | 4 | all | 3 | all |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| seconds | 38.4 | 32.7 | 33.4 | 27.0 | 27.0 | 27.7 | 24.8 |
| attempts | 105 | 109 | 103 | 108 | 108 | 105 | 106 |

It is as quick as the best throttle. A cold cache was not tried again.
