# Urgent commits

This amends [holding-by-age](holding-by-age.md).

## The problem

A brief run overrode holders by age, but waited for every other kind: a run that had read all at once, a run with its turn at a file, and any fifth attempt.
So a one-line fix could wait for minutes. For the same reason a hung run with many reads parked its files' writers until its time limit, and that had kept the threshold of reads above the manual's.

## Options

These are from the load model. The mixes are `-mixes 60 -seed 70000 -scale 0.03 -duration 3m -drain 20m`, and their p99 of added wait is a geometric mean against the code before.
The last column is the p99 of the long runs in `long-branches`, at scale 0.1 for 15 minutes.

| a run of under 2 s overrides a holder of over 8 s | p99 | sixth attempts | seconds to drain | long runs, s |
| --- | ---: | ---: | ---: | ---: |
| never | 1.00 | 1 | 2,261 | 78 |
| always | 0.95 | 345 | 4,748 | 993, with a growing backlog |
| eight times in ten minutes | 1.04 | 167 | 3,205 | 152 |
| while under four *holders*, young ones too, were met in ten minutes | 1.01 | 21 | 2,356 | 78 |
| the same, but never a fifth attempt | 1.00 | 2 | 2,327 | 78 |
| the same, but longer runs' commits count as meetings too | 1.00 | 3 | 2,298 | 78 |
| **the fourth, judged when the override would happen** | 0.99 | 8 | 2,342 | 78 |

*Always* is the one order of priority that we wanted. It cannot work beside a stream of short writers: each long run loses five times, and the token serves one at a time.
On `tidewater` the long runs' p99 went from 94 s to 1,206. Counting longer runs' commits would turn the rule off wherever a few agents are parked, which is where it is wanted.
These were throwaway patches, apart from the fourth, which is a8e10a3.

Two wrong guesses. A budget of overrides is spent at once by each new leader, and one commit to a popular file aborts a whole batch. Counting every holder that is met
finds a stream before any holder is old enough to be overridden. And we first judged a commit only as it came. It then overrode eight seconds later, when a stream was plain to see.

With 5 s and 10 s in place of 2 and 8, agents that are played at a quick pace counted as short, and the test of their reruns failed.

The rule for holders by age stays beside this one. It needs no limit, since their fifth attempt stops a stream.

A run that read all at once now also runs its fourth attempt to the end, as all others did. Otherwise short commits would drive a hung one to the token.

## The threshold of reads

A run that thinks in one piece holds its reads after one abort only if they are many. With the third rule above:

| least reads | mixes' p99 | `tidewater` at 0.2: p99, s | parked |
| ---: | ---: | ---: | ---: |
| 128 | 1.04 | 21.1 | 0.75% |
| **100** | 1.05 | 21.1 | 0.75% |
| 32 | 1.07 | 21.1 | 0.75% |
| none, but eight for each write | 1.14 | 44.2, with a growing backlog | 1.37% |

An attempt that is stopped early has written nothing, so with no threshold nearly every retry holds its reads. Some threshold must stay, and its value matters little.
