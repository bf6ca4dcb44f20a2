# The baseline

Commit `d1aa4df` is the first that passed the whole end-to-end check. All speed work is measured against it.

It already has merge rules, reservations and early stop, since those were built side by side with the commit path.
Plain retry is therefore kept as a flag, `bench --plain-retry`, and not as a commit.

**What it passed.** Twenty concurrent increments of one file all landed. Write skew, a new file in a listed directory and
a file created where a branch saw none each conflicted (`e2e/isolation_test.go`). The example trace replayed with no
violation.

**`tidewater`**, `--scale 0.02 --duration 30s --seed 5`, process agents, with the leading sequencer and one store killed
by SIGKILL after 15 s and left dead. One run, on a 32-core EPYC at a load average above 60 from other work.

| commits/s | landed | worst aborts | commit latency p50 / p99 | added wait p50 / p99 | violations |
| ---: | ---: | ---: | --- | --- | ---: |
| 78.6 | 2,400 of 2,400 | 4 | 5.0 / 17.1 ms | 57.8 ms / 10.1 s | 0 |

CPU for each commit: agents 22.0 ms, workers 11.2, sequencers 10.1, stores 7.5, gateways 5.4. At 80 runs a second nothing
is batched, so the servers' part is mostly wake-ups and heartbeats.

**`commit-path`**, `--duration 10s --concurrency 512`, everything pinned to 16 cores of an otherwise idle 32-core EPYC.

| commits/s | commit p99 | CPU µs a commit: bench, gateways, sequencers, stores, workers |
| ---: | ---: | --- |
| 8,382 | 43 ms | 109, 216, 224, 692, 498 |
| 10,184 | 33 ms | 94, 197, 174, 533, 417 |
| 9,395 | 36 ms | 101, 212, 193, 605, 447 |

We had budgeted 600 µs a commit and got 1,500. No function stood out in any role's profile.
