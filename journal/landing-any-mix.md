# Landing any mix

This replaces the policy of [reservation-policy.md](reservation-policy.md) and [wide-runs.md](wide-runs.md). [hung-runs-and-floods](hung-runs-and-floods.md) and [holding-by-age](holding-by-age.md) amend it.

## The problem

That policy was tuned on `tidewater`, and stalled elsewhere. Forty runs a second that edit different lines of one file landed 492 of 1,600.
A reserving attempt held the whole file. The commits that it parked went stale, reserved all that they had read, and parked others.
Holding only the lines (907a090) landed that trace. The feedback needed a new policy, and something other than `tidewater` to judge it by.

So `random-mix` draws a whole mix from its seed, and the model plays any trace. Model figures are for `tidewater` at scale 1, seed 1, and five to eight minutes,
unless a row says otherwise. That is only four or five turns of the long runs, so a difference of a fifth is noise. Waits are added waits in seconds.

## Policies tried

| policy | all, p99 | long, p50 and p99 | wide, p50 and p99 | parked |
| --- | ---: | ---: | ---: | ---: |
| no holds on reads before the token | 16.0 | 5 of 142 land | 4, never | 0.01% |
| a fair queue: a reader waits for each earlier writer of its own keys | 18.4 | 146, 219 | 36, 431 | 0.29% |
| the same, and a reader queues only if it meets a writer | 19.0 | 108, 223 | 35, 246 | 0.33% |
| phases: readers start as a batch, then writers get half as long | 23.0 | 47, 90 | 54, 151 | 0.30% |
| and wounding: fourth attempts hold at once, and give way to earlier writers | 22.6 | 48, 93 | 61, 145 | 0.44% |
| the same from the third attempt | 19.9 | 66, 141 | 62, 161 | 0.72% |
| and priority by work at stake: a run holds its reads once 14 s old, with no budget | 16.4 | 49, 91 | 34, 99 | 0.91% |
| **phases, and work at stake within a budget** | 18.7 | 51, 90 | 31, 158 | 0.79% |
| the same with `-protect=false`, a commit earlier | 21.7 | 51, 92 | 27, 151 | 0.32% |

A policy that serves long runs badly looks good at p99, since little is held. The first seven rows were throwaway patches. The nearest in the history are fc55ec4, which lets
members of a batch wait for single writers, and 89f48ad, which has switches for the writers' turn. The row with a fixed 14 s is the best, but on agents that think for minutes it would hold everything.
The threshold is now a quantile of attempts' lengths, and a budget of 0.9% of commits bounds what it parks. We did not find out which of the differences costs the last 2 s.

## What stops the feedback

- **A parked commit does not keep its reads.** We only did the sum: ten reads, each written every 250 s, held for 30 s, park more than one commit for each that is parked.
  It goes stale, and its run waits for the holder with nothing held.
- **Rivals hold only what they write,** and give that up while they wait for a reader. Otherwise one turn in 200 stalls a hot file's line for a minute.
- **A late write is taken late.** Held from the start, a counter updated after thinking falls from 200 commits a second to one for each think.
- **A batch grows with the backlog,** and its turn does not.

## What went wrong

- **Stragglers.** One long run that starts alone holds the popular files for a second turn, and everyone waits twice. They came from members that waited for
  single writers (long runs' p50 was 168 s), and from the rule for shares letting members out. Now all of a batch starts at once.
- **The rule for shares fed itself.** When a batch ends, the writers of the most-read files land together, and thousands of runs lose twice. Small tenants then lagged by chance, wounded long
  holders, and sent them to the token: 59 of 129 landed on a real cluster. A lagging tenant's runs now reserve only against one that is ahead. After a failover that took p99 from 33 s to 21.
- **Runs that waited in a batch sent more after them.** Only a real cluster showed it: see [five-times-the-size](five-times-the-size.md).
- **Wide runs lost to protected reads** that they had already passed, in 3.0 attempts against 2.5. Our first guess, that they lost their own reads, was wrong: holding those gained nothing.
- **A longer turn for writers** that had missed one changed nothing that we could measure.

## Wide and long runs pull against each other

A wide run meets 2.2 of the long runs that hold at any time, so it lands promptly only between batches. With batches of 60 s, a long p50 of 45 s allows a gap of 30 s, so
two thirds of wide runs arrive during a batch. Their p50 cannot then be much under 20 s, unless writers who are already parked wait for later readers too.

## Results on fresh seeds

`tidewater` at scale 1 for eight minutes, at 70d5948. Every run landed, the last 152 s after arrivals stopped.

| | all, p99 | long, p50 and p99 | wide, p50 and p99 | parked | longest park |
| --- | ---: | ---: | ---: | ---: | ---: |
| `-seed 8803` | 21.4 | 42, 93 | 31, 189 | 0.81% | 80 |
| `-seed 9157 -failover 4m` | 18.2 | 42, 118 | 47, 213 | 0.73% | 132 |

No attempt runs for over 60 s, so the longest parks are behind holders that were waiting themselves, or that started late.

`-mixes 200 -seed 70000 -scale 0.03 -duration 3m -drain 20m` plays scales from 0.01 to 0.03, half with failovers and a third through the mount. No larger scale was surveyed on fresh seeds.

| | this policy | plain retry |
| --- | ---: | ---: |
| runs that never landed, of 1,501,129 | 9 | 7,130 |
| mixes in which all landed | 195 | 25 |

All nine were killed by the sequencer. Those that we looked at on other seeds were mostly long runs on their sixth attempt, which fits the rule for shares.
Added wait at p99 was 0.62 of plain retry's at the median, but worse in 73 mixes, and 39 times worse in one. 67 parked over 1% of commits, and 13 took over a minute and
three longest thinks to drain, the slowest 649 s. We did not explain each. Those that we examined were of two kinds:

- **A long run holds a tenth or more of a small workspace.** Over 1% of runs then wait for it. Plain retry's p99 is lower because it lets that run starve, as it starved some run in 65 of these mixes.
- **A run that hangs comes to hold a file that everyone reads,** until its time limit. Where a tenth of all runs also need to reserve, each turn then lasts that long, and the backlog
  grows for minutes (`-scenario random-mix -seed 50174 -scale 0.028 -failover 104s -duration 4m`). This is not solved.

On one machine with real sandboxes, seeds 60001 to 60003 for 45 s landed every run, and so did the trace of editors. Two of the three broke the promise of shares for a tenant that was due
6 or 7 commits in a window, at 66% and 71%. The rule for shares does not act on so few.
