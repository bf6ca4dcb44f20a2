# Room under the 99th percentile

## The problem

A commit p99 of 100 ms allows 1% of slow commits, parked time included. Under `tidewater`, reservations parked 0.57%, and a failover takes about 0.12% of ten minutes.
That left two seconds for the collector, slow disks and repair. Half of the parking is optional: it protects the reads of [slow attempts](landing-any-mix.md), and no promise rests on it.

## Options

The load model played `tidewater`. "Budget" is the share of parked commits past which writers ignore optional holds. Two kinds of attempt were exempt from it:
a run's fourth, and that of a writer that runs ahead. Waits are added waits at p99, in seconds.

| scale 0.5, six minutes, seed 8101 | parked | paid passes | wait | wide runs' attempts |
| --- | ---: | ---: | ---: | ---: |
| budget 0.6%, both exempt (release 0.5) | 0.59% | 1.168 | 23.3 | 2.30 |
| 0.4%, both | 0.52% | 1.171 | 24.3 | 2.30 |
| 0.3%, both | 0.51% | 1.172 | 24.7 | 2.24 |
| 0.3%, only fourth attempts | 0.48% | 1.169 | 22.7 | 2.94 |
| **0.3%, only those that run ahead** | **0.36%** | 1.175 | 25.1 | 2.22 |
| 0.3%, neither | 0.38% | 1.173 | 24.7 | 2.89 |
| no protection | 0.30% | 1.177 | 25.4 | 2.93 |

We had guessed that the budget alone would do it. But the fourth attempts took what it gave up. Their exemption rested on the belief that they park fewer commits than reserving would, which is wrong here.
Turning protection off gains a little more, and costs wide runs a quarter more attempts.

Each change needs the other. At scale 1, the smaller budget alone gives 0.41%, and ending the exemption alone 0.55%.

| fresh seeds: before, after | parked | paid passes | wait |
| --- | --- | --- | --- |
| scale 3 | 0.53%, **0.29%** | 1.138, 1.148 | 15.5, 16.7 |
| scale 1 | 0.57%, **0.30%** | 1.146, 1.157 | 18.0, 18.4 |
| scale 0.1 | 0.59%, 0.42% | 1.163, 1.168 | 21.9, 27.9 |
| `long-branches`, scale 0.25 | 1.01%, 1.01% | 1.034, 1.035 | 34.8, 34.6 |
| `coding-agents` that refresh, scale 0.25 | none | 1.023, 1.023 | 127, 127 |
| `coding-agents` that rerun, scale 0.05 | 2.90%, 2.90% | 1.271, 1.271 | 1,932, 1,932 |

So the room under p99 grows from 0.45% to 0.7%, for 1% more paid passes. The small workspace pays most, with a quarter more wait at p99. Plain retry waits about 39 s at scale 1.
The other scenarios do not change, since they are over either budget or protect nothing.

## Clusters with no percentile to save

Twelve random mixes (`-mixes 12 -scale 0.03 -seed 8120`) showed what those scenarios had not. Three that park 3 to 4% of commits waited a quarter to a third longer, since more of their runs went on to reserve, and some to the token.
So a fourth attempt stays exempt while over 0.9% of commits are parked. That is what runs now. The rows for `tidewater` at scales 1 and 0.1 came out the same with it.

| | those three mixes' waits | attempts with the token, in all twelve |
| --- | --- | ---: |
| release 0.5 | 61, 32, 37 | 2 |
| never exempt | 77, 43, 46 | 19 |
| **exempt past 0.9%** | 71, 32, 36 | 7 |

## Real clusters

`bench` ran three scenarios with inline agents for three minutes, before and after, with fourth attempts never exempt. All six clusters shared six cores, which overloaded the last two scenarios, so their waits say little.
Every run that ought to land did. All six failed the check of shares, in about as many windows before as after: 1,109 and 1,115, 281 and 301, 316 and 242.
"Parked" leaves out the commits that were held for shares.

| before, after | parked | paid passes | wait |
| --- | --- | --- | --- |
| `coding-agents`, scale 0.01, pace 0.05 | 1.93%, 2.03% | 1.224, 1.224 | 66.5, 65.0 |
| `long-branches`, scale 0.05 | 0.68%, 0.74% | 1.078, 1.080 | 43.3, 47.8 |
| `tidewater`, scale 0.05 | 0.30%, 0.22% | 1.230, 1.227 | 49.8, 46.8 |
