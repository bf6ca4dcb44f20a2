# Tuning Go's runtime

**The problem.** Two controllers steered the runtime: one fitted `GOMAXPROCS` to the load, and one set the collector's headroom
after each cycle. [They had paid](waking-threads.md) when they were written, but batching has since removed most of the wake-ups that
they saved. And the first gave an idle process *all* its processors, on the guess that it had nothing to save. A quiet cluster's
three sequencers took 0.27 cores for 20 commits a second, and the goal was 0.1.

## Under load

`commit-path --scale 0.3 --duration 6s` on 16 cores of an otherwise idle machine, at da926a1 with switches for the trial. Three rounds, in this order.

| | commits/s | kept |
| --- | --- | --- |
| both controllers | 12,695, 15,227, 16,132 | |
| `GOMAXPROCS` left alone | 15,565, 16,112, 16,735 | yes |
| and 250 µs of timer slack in every role | 16,081, 14,123, 14,960 | no |
| `GOGC=100` in place of the headroom | 16,710, 15,580, 16,906 | yes |

Neither controller could be told from its absence by the rate, so both went. [That was wrong](second-designs-for-cost.md) for the first, which is back. On a slower machine with 8 cores, the fitted processors gave 5,741 and 5,975
against 5,670 and 6,032 without. `GOGC=100` gave 5,188 there, in one run, which is the only sign that the headroom ever mattered.

## A quiet cluster

`tidewater --scale 0.005 --agents inline`, with the three sequencers' CPU from `schedstat`.

| design | cores, 32-core machine | switches/s | cores, slow 8-core machine (one run) |
| --- | --- | ---: | ---: |
| as it was | 0.29, 0.27, 0.26 | 7,400 | 0.55 |
| timer slack | 0.27, 0.24, 0.23 | 6,400 | |
| three processors while idle | | | 0.52 |
| one processor while idle | | | 0.43 |
| one processor, and Raft's ticks five at a time | | | 0.47 |
| **one processor and timer slack while idle** | 0.18, 0.16, 0.16 | 3,500 | |

**The goal is missed, at 0.16.** We had blamed the 10 ms tick, but taking ticks in fives removed a seventh of the switches and no CPU that we could measure.
A trace of switches on one processor showed why: 37% were Go's monitor thread, which polls every 20 µs after each sync, 29% were threads
parking, and 25% waits for the network. Slack takes most of the first. What is left is about 16 messages and three syncs for each of a run's two log entries, at 50 µs a wake-up.
Holding back the appends that only carry a commit index would save four of the 16, but stores pull from followers, so every read after a commit would wait for it.
