# Which runs reserve, and who waits

*Mostly superseded by [landing-any-mix](landing-any-mix.md).*

## The problem

Plain retry lands 7% of long runs and 3% of wide ones on `tidewater`. The research model showed that the obvious cures are
unstable, and that cohorts on a fixed 120 s clock with backfill work. But it knew each attempt's length, and a long run's
reads before it began. The runtime knows neither.

## Options

All are `go run ./internal/ledger/model` at scale 1, seed 1, for 20 minutes of arrivals. The backlog is the mean number of
long and wide runs live in each quarter. Every row but the first lands every run once arrivals stop.

| policy | backlog | added wait p99, p99.9, max | parked |
| --- | --- | --- | ---: |
| plain retry | 70, 172, 177, 152 (17% of long runs land) | 39 s, never, never | 0 |
| no cohorts | 68, 205, 314, **423** | 19 s, 217 s, 1,305 s | 0.33% |
| cohorts, gap of half the last one's length | 60, 136, 177, **191** | 25 s, 245 s, 912 s | 0.54% |
| cohorts, gap of its whole length | 63, 126, 131, 132 | 27 s, 164 s, 668 s | 0.59% |
| the same without backfill | 63, 133, 151, 143 | 26 s, 433 s, 709 s | 0.53% |
| **gap until earlier waiters have gone** | 75, 120, 128, 122 | 24 s, 90 s, 404 s | 0.58% |
| the same, reserving after 3 aborts instead of 4 | 76, 141, 143, 130 | 27 s, 128 s, 572 s | 0.62% |

The fixed gap is in 62c40a7 (`-gap`). It sat on an edge: halving it made the backlog grow, because wide runs collide with
each other and need several rounds. Ending the gap when its waiters have gone needs no constant that fits one mix. It costs
long runs 113 s at the median instead of 71 s. A least gap (bdda29c) gave identical output at 0.25, 0.5 and 1, and went.

Backfill needs no lengths either: a small request passes a waiter only while that waiter is behind a broad holder.

At scale 0.02 an hour gives p99 24.5 s against plain retry's 39.6 s, with 0.73% parked. Reserving after 2 aborts parks
1.07%, which would break the 100 ms p99 of commit latency. docs/reservations.md has the hours at scale 1.

## Reasoned, not raced

- **Nobody is wounded.** The token, or a deadlock, lets a waiter past a holder. The holder loses only if a commit then
  changes a key that it holds, so every abort names a real path and winner.
- **The token is a key.** Taking it together with the footprint keeps it idle while its run waits. Taken first, it would
  override the holder of a hot file, who would then need the token, and so on for ever.
- **A waiter sleeps on one owner.** A line of 1,000 on one file takes under 2,000 tries in all.

## What went wrong

- The choice to reserve was made again at each wake. A run that had joined a line left it just as its turn came, and a hot
  file with no rule took 3.0 attempts a commit. Keeping the choice gave 2.1, and a real cluster kept up with 240 commits/s.
- The rule that kills a holder for fairness was too eager three times. It took a tenant with one live run for stalled. It
  counted commits that raced each other. And a new leader took every tenant for idle: with a failover each minute it killed
  13 of 180 long runs in 8 minutes, and now kills none.
- The hour with five times as many long runs killed 2 of 7,213 for fairness. One sign compared a tenant's parked commits,
  however old, with its recent commits, which fade to nothing once arrivals stop. Logged beside the current rule, that sign
  stayed under 0.07 of its threshold through 12 minutes of load, and reached 0.95 when arrivals stopped during a cohort. It now
  counts recently parked commits, and the same hour kills none. In those 12 minutes the signs for a pile and for a stop
  reached 0.26 and 0.10 of their thresholds.

## Two unlucky losses are not a hot file

Ten minutes at scale 1, counted by who held the key, gave 52% of parked commits to long runs, 2% to wide ones, and 17% to ordinary runs with four aborts. The other 29% went to runs that had
lost one path twice running. They had no rivals: of two losses among ten reads, one pair in ten is the same file.

With that rule off altogether (`-hot-keys=false`) ten minutes parked as many, 0.50% and 0.43% against 0.50% and 0.45%, because long runs got their turns sooner. Only an hour shows the gain.
Real hot files need the rule, so it now asks for a write, a line at some key, or a third loss.

| an hour, seed 2 | parked | added wait p99 | long, p50 | wide, p50 |
| --- | ---: | ---: | ---: | ---: |
| any two losses of one path | 0.60% | 26.7 s | 100 s | 33 s |
| **with a write, a line or a third** | 0.50% | 22.3 s | 91 s | 26 s |

On a real cluster, `hot-files --variant none --hot-only` took 2.06 attempts a commit against 2.07 with `--think 20ms --rate 30`. With `--think 3s --rate 0.5`, where attempts are stopped
before they write, it took 3.30 against 3.27, and the worst run had four aborts instead of three. One run each.

## A squatter and a new leader

The audit's `clauses` load left a tenant at 73 to 79% behind one holder, around stalls and elections. It had two causes.

- The burst that makes up for a stall counted as the tenant's usual pace, so a tenth of it was too many. In a test at 30 commits a second, a holder parked 96 after an election and 56 after a stall. It now parks 40 and 32.
- A holder that began just before an election was nearly due to be killed, and the new leader then watched for another second. It now watches for 0.4 s. A failover every 13 s for six minutes of the model kills nobody.

That left one episode, at 79%. It had three stalls of 0.5 s, which we take for elections. The first two leaders lasted about 0.3 s, and so never judged. Since `ae678d8` a leader judges after 0.2 s, and counts at once
the parked commits of runs that an earlier leader accepted. Three runs of the model with a failover every 7 s killed as many as before: none, none and two.
In seven trials of the audit with elections and that change, the held tenant's worst was 83 to 90%. None was made to repeat the episode, which only a test does.

The time before an election still adds to the election and the 0.2 s, so a slow election can pass the two seconds that a tenant may lose.
