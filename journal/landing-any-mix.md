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

## The finer rules and their thresholds

[The manual](../docs/reservations.md) has the rules that a user can notice. These decide the rest.

- **Early holds.** After one loss, a run holds each path when it comes to it if it read a hundred paths or more. It holds all that it reads and writes if it read them at once, and eight times as many as the commit that it lost to.
  So does a run that lost to a tenant that loses far less often than its own, and on a saturated cluster one whose commit is large for a tenant with no backlog.
- **Runs that refresh or repair.** Before its fifth attempt such a run holds no reads, and its turn at a file that it lost lasts half a second. If it has kept up by refreshing, even its fifth attempt holds only its writes.
  A commit that overrides its holds does not abort it. While it waits to repair, it keeps its sandbox and its slot.
- **Merged files.** Before the sixth attempt, a hold on a file under a [rule](../docs/merging.md) covers only the lines or entries at stake,
  for typed calls and for rewrites in the mount. A run that depends on the whole file holds the whole file.
- **Late writes.** A file that a run first touched after its longest pause is locked only when the next attempt comes to it. So a counter
  that is updated after a minute of thinking is held for milliseconds. That needs a snapshot that can advance, so it does not apply after an edit to a merged file.
- **Slow attempts.** On a busy cluster, a run that has outlasted all but 1.5% of others holds what it has read, and so does a fourth attempt. These holds give way
  to larger and earlier writers. Once [0.3% of all commits](room-under-p99.md) are parked, writers ignore these holds, except past 0.9% for those of a fourth attempt. No writer waits over a minute for them, and a run that keeps its work takes none.
- **Hung runs.** Those holds lapse when the attempt is twice as old as a slow one, and on a busy cluster so does the turn at a file of a run that has never reached its end.
  Such a run's fourth attempt is not stopped early, so a run that hangs meets its time limit before it would reserve.
- **Tenants that wait alike.** If two tenants wait about as long, and the holder's is not ahead of its share, only a holder that used `--reserve` gives way for the other's share.
- **Early stops.** Otherwise a doomed attempt is stopped at once. It goes on while it is still finding many new paths, and to its end if the run keeps losing one file
  and has not yet shown whether it writes it.

Those who wait take turns like this:

- A run that waits to start holds no sandbox and no lock. One that waits for a late write waits in its sandbox.
- A parked commit does not lock its reads. It is validated again every two seconds, and if it has gone stale, its run waits for the holder before it runs again.
- Readers and writers alternate. Once a writer waits, runs that need to hold any of the same reads queue as a batch. When the holders have ended, the
  waiting writers get up to half as long as the holders took, and then the batch starts together.
- A batch does not start while a commit that was parked in that turn still waits. So a parked commit waits for the holders that were there when it came,
  including any time for which those are parked themselves.
- A writer that has to run again and misses its turn waits for the next batch as well. If all its writes are late, it thinks while that batch does, and then waits in its sandbox.
  A run with a hundred or more late writes does so from its first abort.
- Once younger runs have overtaken a waiter five times, they can reserve none of its files before it. That lapses while it waits mostly for one holder, which may be hung.
- In a deadlock, one waiter is let past. A holder is aborted only if a commit then changes what it holds. The cluster picks the holder with the fewest aborts for that.
- A sixth attempt starts even if its worker has no slot left.

### When a holder gives way

A holder must give way in these cases:

- It would push another tenant below its share. A small tenant, or one with a wide commit, [can still fall short](../docs/guarantees.md#4-fair-shares).
- Its tenant is paused, and it parks another tenant's commit.
- It used `--reserve`, and it has parked several of another tenant's commits for a second. Those must be at least a sixth of what that tenant asks for, and it must be losing its share to others.
  On an otherwise idle cluster, this applies only to a holder of a directory or over 64 files that parks 20 commits. Any other goes on until it is overdue, and is then only aborted.

A holder that must give way is aborted, and runs again. It is killed instead, with the reason `fairness`, if it is on its sixth attempt or used `--reserve` for a directory or over 64 files.
It keeps its log and figures, if its worker can store them within a second. A sixth attempt keeps its turn at a file that the waiting runs rewrite too, until it is overdue.

The cluster cannot see whether an agent is thinking or hung, so it compares an attempt with the run's own past.
An attempt is *overdue* once it has lasted 10 s, and twice as long as all the rest of the run, waits included.

An overdue holder is aborted if another tenant has 20 commits held up and has stopped landing. An overdue sixth attempt is killed, but only if that tenant is also losing its share to the holder's, or has landed nothing for 10 s.

A tenant *floods* another if it has over a second of runs waiting, and four times as long a backlog as the other.
Its holders are also aborted once they would park over 0.9% of the other's commits. So a flood falls short of its share if all its runs reserve files that others write.
- After an attempt has waited for a message, the next takes each hold only as it comes to it, so that it cannot park the sender.
- In a deadlock one waiter is let past. So are those that wait in their sandboxes for a holder which has had none for 20 s. A holder is aborted only if a commit then changes what it holds, and that falls on the holder with the fewest aborts.
