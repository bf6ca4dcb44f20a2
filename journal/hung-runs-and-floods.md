# Hung runs, wide runs and floods

This amends the policy of [landing-any-mix](landing-any-mix.md). Figures are from the load model, and waits are added waits in seconds.

## The problem, and how we knew

That entry left runs killed for fairness, backlogs that grew for minutes, long runs that did not land at scale 5, and 73 mixes unexplained.
So the model first learned to name what the slowest hundredth of runs waited for, to judge shares (`-shares`), and to play full workers (`-backlog`).

## Hung runs

Most of the worst mixes waited "behind failing". Early stops were the cause: a run that hangs is stopped four times, and then reserves until its time limit.
The tuning set is `-mixes 200 -seed 70000 -scale 0.03 -duration 3m -drain 20m`. Its p99 and longest wait are geometric means. The switches are in 97e22de.

| | p99 | longest | worse than plain retry |
| --- | ---: | ---: | ---: |
| before | 11.1 | 61 | 72 |
| the three changes below | 8.8 | 51 | 53 |
| without running the fourth attempt to its end | 11.1 | 65 | 68 |
| without a lapse of protected reads | 10.4 | 54 | 67 |
| without protecting the fourth attempt whatever the budget | 9.3 | 54 | 55 |
| all three, and a turn at a key lapses too (f814b87) | 8.8 | 44 | 50 |

Running the third attempt to its end instead gave 9.2. The last change costs rivals that are far slower than all other runs: 2.5 attempts where they took 1.75, with the same wait.

## Wide runs

They reran in the writers' turn, just when the most-read files change, lost again and missed it. Now they think during the readers' turn and wait at their first write.
A batch also no longer starts over a writer that has done its work. On `tidewater` at scales 0.5 and 1, their p99 fell from 160 to 180 to between 68 and 107.

| also tried | result |
| --- | --- |
| members of a batch wait singly for parked writers (97e22de) | they start late and park more writers. Long runs' p50 was over 230 |
| members start though a reader holds their late writes (97e22de) | six times as many sixth attempts |
| a batch waits for writers parked behind protected reads | long runs' p50 was 52 to 61. Such writers now pass those reads |
| a longer turn while a line of writers moves (1962c8d) | no gain, and a reader beside a flood was short more often |
| a small batch joins a large one that waits for the same writer | no change. A throwaway patch |

## Long runs at scale 5

With idle workers the model landed them all. With `-backlog 1s` at scale 0.5, 39 of 105 had not landed ten minutes after arrivals stopped, which looks like the real trial.
A tenant with a second of backlog counted as a flood, and on full workers many do. Their long runs were aborted by the first commit that they parked, five times,
and then queued for the one token, a minute each. Now a flood must have four times the other's backlog, and its holders are spared until they park 0.9% of the other's commits.
With uneven queues, the ratio alone left a p50 of 451. Both together gave 53. At scale 5 with `-backlog 1s`, at a193357, all 617 landed, with a p50 of 68 and a p99 of 133.

## Kills for fairness

The leader counted every parked commit as one that could have landed, so a holder that slowed all tenants alike put them all at stake. That now counts only in a stall, which took the tuning set's kills from 8 to 0.
Over twelve minutes, one mix still killed 22. Its tenants shared one jam, and with no aborts for shares its worst window was 67% against 59%. So such holders are left alone (577147f).

## A flood that reserves

Its holders now start from a token bucket that fills at its share, and are respected. On a real cluster, `noisy-tenant --variant reservations --duration 20s --rate 200` went from 43% to
worst windows of 89% and 83%, on two seeds. The others' commit p99 went from 46 ms to over 2 s.

No scheduler can have both. The flood needs a fifth as much commit cost as the others land. At 200 files for 2 s a run, that holds about a third of the files that they write. We kept the promise, and missed the goal for latency.

In the model of shares, 24 such mixes went from 10 short to 6. A reader beside a flood of writers, which now reserves at its first loss, went from 12 to 7. That figure swings by three with small changes.

## Results on fresh seeds

At 577147f. `tidewater` at scale 1 for eight minutes, and at scale 10 for four, at a193357:

| | all, p99 | long, p50 and p99 | wide, p50 and p99 | longest park | last landing after arrivals stopped |
| --- | ---: | ---: | ---: | ---: | ---: |
| `-seed 8803` | 22.0 | 44, 94 | 22, 84 | 81 | 152 |
| `-seed 9157 -failover 4m` | 18.1 | 50, 115 | 12, 78 | 70 | 147 |
| `-seed 91 -scale 10` | 15.2 | 50, 115 | 10, 83 | 106 | 151 |

The first two seeds are the earlier entry's, and were not used in tuning. There, all runs' p99 was 21.4 and 18.2, so that has not improved. Half a percent of runs write a file that a long run holds,
and wait 30 s for it. Protecting runs by their age, within the budget that those leave, moved p99 by about a second.

| random mixes, of three minutes unless said | all landed | with plain retry | p99 worse than plain retry's |
| --- | ---: | ---: | ---: |
| `-mixes 200 -seed 90000 -scale 0.03` | 200 | 20 | 41 |
| `-mixes 40 -seed 92000 -scale 1` | 40 | 2 | 1 |
| `-mixes 60 -seed 93000 -scale 0.03 -duration 12m` | 58 | 4 | 14 |

Two mixes of two minutes, at scales 3 and 10, landed every run too. Of the 41, the report puts 33 down to long runs, 4 to hung ones, 3 to rerunning and 1 to outages. Plain retry starved some run in 39 of them.

## What remains

- **Shares in a jam.** A tenant was short in 54 of the 200, and in 32 with plain retry. On a real cluster, seeds 60001 and 60002 were short at 72% and 62%, and 60003 was not.
  A hold that parks a hundredth of all commits for a minute makes the cluster saturated by the promise's reading, and a small tenant is then short for want of two or three commits.
- **Crowded mixes.** Over twelve minutes, the backlog was still rising, or runs were killed, in 8 of 160 mixes of the tuning set, before 577147f. Seed 70152 holds a thousand late runs.
  There, a file that all read is written in bursts between long runs, and ordinary runs lose four times in one burst. With a failover every 20 s, seed 90082 does the same.
  Among the fresh mixes of twelve minutes, seeds 93039 and 93051 had backlogs that grew, and each lost two runs. We did not look into those.
- **A hung run can still come to reserve.** In seed 60002 one did, and p99 was 45 against plain retry's 2.1, on a real cluster. The model has the same 45. We think that its fourth attempt began before the cluster counted as busy.
