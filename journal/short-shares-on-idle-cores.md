# Short shares on idle cores

*The part on sleepers is superseded by [sandboxes-by-yield](sandboxes-by-yield.md).*

Two loads miss the promise of shares while the cores have room. Both were traced, and neither was fixed. The judge and admission are unchanged.

## The audit's sleepers

Under the audit's `basic` load, [1,506 of 1,571 windows were short](shards-out-of-reach.md#the-audit), against 205 in 0.3.
Two tenants of weight 1 have a backlog of runs that sleep for a second. A tenant of weight 4 keeps 12 shell agents going. They share 36 sandboxes.

Each cell is one trial on four cores of a busy machine. Those with faults used seed 4171. Those without ran in pairs on the same cores, for 45 s.

| build | no fault: sleepers that land in 10 s | short, of about 356 | 60 faults: short |
| --- | ---: | ---: | ---: |
| 0.3 | 356 | 0 | 205 of 1,455, earlier |
| 0.3, with only the overdraft of sandboxes taken out | 246 | 122 | 751 of 1,463 |
| **today's** | 258, 254 | 15, 52 | 1,506 of 1,571, earlier |
| tenants below their part do not count against `--slots` (09f6eae) | 299 | 19 | 1,587 of 1,762 |
| today's, with 48 sandboxes | 367 | 59 | 1,414 of 1,600 |

**The overdraft is one cause.** In 0.3 a tenant that lagged could fill twice `--slots`. Without that, 0.3 lands as few sleepers as today's code, and falls short too.

**Most short windows are of CPU, and that share grows with the shell agents' speed.** The ideal server divides what was delivered, so each tenant with a backlog is owed a sixth of the CPU that all used.
In the fourth row's trial with faults, the shell agents landed 42 runs a second and used 3.7 CPU seconds in a window. The steady sleepers were then owed 0.83 s and got 0.52, at 4 ms a run.
They were short of CPU in 1,396 windows, and of commits in 274. In the second row's, the shell agents landed 27 a second. The same sleepers got the same 0.51 s, but were owed only 0.64.
We did not vary the shell agents' speed by itself.

To get 80% of 0.83 s, each tenant of sleepers needs 16 sandboxes. With the shell agents' 12, that is 44 of the 36, and faults take workers away.
With 48, their windows short of commits fell to 62. But the shell agents landed 44 a second, the share of CPU rose to 0.95 s, and 1,225 windows were still short of that.

| option | verdict |
| --- | --- |
| Count only tenants at or over their part against `--slots` | Lost: no gain under faults, and it only raises the limit |
| Bring back the overdraft | Not built. It needs the leader's lags in each heartbeat again, and also only raises the limit |
| Divide sandboxes by the CPU and commits that they yield | Not built. It is the only one within `--slots`. It would slow a tenant that holds half of its part, and trade several of its commits for each sleeper's |

## Agents that refresh

[sparse-windows](sparse-windows.md) supersedes this section.

An hour of `coding-agents --refresh` had [977 of 35,901 windows short](holding-by-age.md#results-on-fresh-seeds). We guessed that repeated turns counted as unmet demand. That was wrong.
In the load model of the same trace, only two of 24,270 runs landed over a second after they were due.

We then judged the model's record again with its landings moved. The command is `loadmodel -scenario coding-agents -refresh -shares -scale 0.125 -duration 1h`.

| short windows | seed 90211 | 52811 | 52812 |
| --- | ---: | ---: | ---: |
| as played, where the median run waits 0.14 s | 135 | 5 | 26 |
| without the time that commits were parked | 8 | 5 | 10 |
| that, with every commit 0.1 s later | 31 | 50 | 75 |
| 0.5 s later | 1,480 | 1,485 | 1,601 |
| 1 s later | 6,433 | 6,146 | 6,437 |

- **A commit is parked behind a fifth attempt.** Four were in those three hours, for 42 to 63 s. Each landed with another tenant's fifth attempt.
  The real cluster's worst window was of the same tenant as the model's, during the same park of 52 s. To avoid it, the holder would have to lose its work.
- **A window's end cuts off a commit.** The mean tenant lands under two commits in a window, most of three units. It may lack one unit.
  So if its second commit is due just before the end and lands just after, it has "3 of 6". A few such commits among all tenants are the 5% that makes the window saturated.
  `TestACommitOfSeveralUnitsThatJustMissesAWindowCounts` shows this with six runs. No order of service helps, since nothing waits in a queue. Only less overhead in each run does.

On the real cluster the median run waited 0.25 s. Of the 35 tenants that fell short, 27 had their worst window in the last five minutes, when other work put the machine's load at 140 to 310.
That fits the second cause, but that run kept no record of each run to prove it.

**The judge stays.** The promise doubles a run's time after a conflict, and a refresh that drops no write is no abort. So the judge counts the time that such a run really thought.
It caps that at two passes, which no run reached in these trials. Doubling the time of every run that repeated a turn gave 28, 2 and 15 short windows, but would excuse minutes of real waiting.
