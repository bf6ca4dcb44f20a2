# Crowds on small workers

**Problem.** After a power cut at full size, 548 of 947 saturated windows were short, with no flood. The brief's flood was still short when a worker or a zone was lost.

**Method.** That trial's history was cut by second, by weight, and by when each run reached its worker. `sharemodel` gained restarts, a lost zone, a power cut, `-times`, and the families `brief`, `blackout` and `store-bound`.
The judge and the checker are unchanged.

## What the short windows at full size were

| windows from second | who | cause |
| --- | --- | --- |
| 62 to 73 | a few small tenants | the window lies mostly in the outage, and a share is a handful of commits |
| 74 to 87 | weight 1, at worst with 31% | in seconds 72 and 73 every tenant started about as many runs, whatever its weight: 97, 207 and 454 for each unit of weights 4, 2 and 1. With every sandbox full, the small tenants' runs then took 4 s longer |
| 88 to 100 | weight 4, at worst with 58% | its runs had ended first, and no more came: nothing reached any worker from second 79 to 98 |
| 102 to 137 | groups of tenants in turn | three more such gaps, and a burst after each |

The gaps were [one lock on the queue's directory](bugs/queued-ids-stop-every-run.md). We first blamed the pace of sleepers, the brake for slow stores and the scheduler's pause after a refusal.
A second fix for that lock was written at the same time as the one that is kept, and dropped. With 40 ms added to each read of the queue, it took a small cluster's starts after a power cut from 0 to 5,032 a second to 982 to 1,381.

## Two rules that ignored weights

Both were sized for a few tenants on many cores. The brief has 40 tenants on each single core. Either fits the equal starts above, and the history cannot say which it was.

- **A full queue for the cluster** gave each tenant its part, and one run at least. Of 24 runs, that is one each. Now a tenant that is well ahead of another which waits, and is still starting runs, adds nothing to a full queue.
- **An extra turn** came once a tenant's youngest run had computed for a second. On a full worker that is true of every tenant, and 40 starts a second are all that a core can do. The second is now counted at the tenant's share of a core.

No constant was added. Each cell has the short windows, and the mixes that had any.

| in the model | before | the first rule | the second | both |
| --- | ---: | ---: | ---: | ---: |
| tuned on: `store-bound -times 2`, 5 seeds from 1000 | 79, 4 | 0, 0 | | |
| tuned on: `brief` with a lost zone, 10 seeds from 1003, with a fixed divisor in the second rule | 228, 9 | | 133, 8 | 133, 8 |
| fresh: `store-bound -times 2`, 5 seeds from 5000 | 80, 2 | | | 30, 3 |
| fresh: `brief` with a lost leader, 10 seeds | 0 | | | 0 |
| fresh: with a lost worker, 10 | 138, 8 | | | 61, 5 |
| fresh: with a lost zone, 10 | 273, 10 | | | 213, 4 |
| fresh: `blackout` with no flood, 10 | 133, 10 | | | 136, 10 |
| fresh: `crowd`, 5 | 131, 5 | | | 125, 4 |

Goodput and the p99 of added wait stayed within 0.2 points and 0.2 s, but for `crowd`, whose goodput fell from 98.6% to 97.3%.

On five real cores, a power cut under 800 inline runs a second had 199 short windows of 260 before and 148 of 261 after, with 495 and 503 commits a second. That is one pair.
The flood with a lost zone had 7 and 22 before, and 329 and 72 after, while other work took the machine's load average to between 235 and 283. In the trial with 329, commits took over a second and half the runs queued before the flood had begun.
A last pair, at a load of about 100, had 0 of 310 before and 1 of 353 after, with 159 and 156 commits a second. So no gain is shown there, a loss is not ruled out, and it needs an idle machine.

## Tried, and not kept

These are `brief` with a lost zone on the tuning seeds, which had 228, unless a row says otherwise.

| trial | short | why not |
| --- | ---: | --- |
| no change of kernel weights | 728 | |
| kernel weights by measured CPU, without the guesses | 342 | quiet tenants gained, and the flood then lacked commits |
| booking all of a sleeper's CPU, not just what follows its sleep | 240 | two points of goodput |
| no margin for small shares | 236 | a crowd was short again |
| a backlog pays the price of its cluster-wide use, like any tenant | 105 | `blackout` had 209 short windows for quiet tenants, from 86. The leader's sums are seconds late |
| the first rule for the cores too | 67, against 133 | on fresh seeds it had 236 against 213 |
| restarts alternate with new runs | 150, against 67 | the flood's worst window after a power cut was worse |
| parts of the queue large enough to be whole | 191 in `store-bound`, from 79 | they round to 1, 2 and 5 |
| sleepers are demoted in the kernel only under a standing backlog, and promoted only without | 9 with a lost worker, from 61; 276 with a zone, from 213 | two more rules, and no gain overall |

## What still stands in the way

- **A small tenant near its share, as capacity falls.** Its share is about 35 commits. Once it has a backlog at a worker it pays in full for CPU, while its equals pay less, so it stays behind: in `-mix brief -from 5023` one has 58%.
  With `-times 4`, no quiet tenant was short in five seeds with a lost zone, even before these changes.
- **Another tenant's wide commit makes a small flood short.** The ideal server divides the 122 units in the tick in which they land, and gives most to the flood. In one real trial a wide commit landed at 37.7 s, and the flood had 193 of 306 in the window from 27.8 s.
  Holding the commit would make its own tenant short. This needs a share of under about 500 commits, and the flood's at full size is many thousands.
- **The flood lacks commits six to eight seconds after a zone is lost,** with 74% and 79% in two real trials that had no wide commit. It had all its CPU. That was not traced.
- **The checker spreads a restarted run's CPU from its first start,** since a receipt does not say when it started again. A flood that works off its restarts then seems to lack CPU for ten seconds.
  Twelve seeds of `brief` had 606 short windows with that dating, and 109 with the true times, which the model uses. With `-times 4` and a lost zone, all 295 in five seeds were the flood's CPU. On real processes the dating made little difference.
- **A flood just after a power cut** has 17% of its commits, at any size. For some seconds only its backlog is due, so it is owed most of the window's mean pace, unless it gets 95% of its CPU.
  It gets 83%, as the judge dates it. Its starts are all restarts, and we think that those are the longer runs. `TestKnownAFloodIsShortOfCommitsJustAfterAPowerCut` shows it.
- **Windows that lie mostly in an outage** have shares of a few commits, or a few milliseconds of CPU. On a small cluster they are about half of what is left after a power cut, and no order of starts serves 40 tenants evenly in them.
- **A fresh worker still starts too much.** At full size each took 37 runs a second for ten seconds, while almost none ended. Its window learns only from acceptances and from runs that end. That was not reproduced on one machine.
- **Sixteen wide commits a second** were not tried again.
