# Wide runs, and a model that knew too much

**Problem.** On real clusters the backlog of 800-file runs grew, and 1.5% of commits were parked where the model had 0.3%.

**How we knew.** Reading the worker beside the model showed three things that the model left out. An attempt that is stopped early has a partial
footprint, with no writes in it. A reserving attempt holds each new file shared, one call at a time. And rewriting 800 files takes long enough to be stopped in.
So a wide run gathered its files one by one, and then parked behind long runs with all of them held. With those added, the model's backlog grew too.
With real processes, a wide run behind one long run parked for 19.6 s, and a writer of one of its files waited 21 s. That writer now waits 75 ms.

## Learn the footprint, and hold it late (67377cb)

`go run ./internal/ledger/model -scale 0.4 -duration 8m`, seed 1:

| | wide runs' added wait, p50 | long runs' | parked | long and wide runs live, by quarter |
| --- | ---: | ---: | ---: | --- |
| as it was (`-go-on=false -defer=false`) | 231 s | 118 s | 0.67% | 20, 43, 67, **87** |
| a large doomed attempt finishes finding keys | 84 s | 86 s | 0.47% | 15, 31, 44, 36 |
| and the next holds them only from its first write | 40 s | 89 s | 0.48% | 15, 30, 39, 33 |

The price is that a wide run waits in its sandbox. Runs with rivals for the same files therefore do not defer.

## The gap between cohorts

We had blamed the long gaps on wide runs. A trace of who was owed a turn showed ordinary runs instead: those that think for 20 to 60 s lose four times and
then reserve. Between them they always hold the most read files, so a writer of one needs up to 60 s after the long runs have gone.
Scale 1, 12 minutes, seed 1, with wide waiters closing all their files:

| | long, p50 | wide, p50 and p90 | longest wait | parked |
| --- | ---: | ---: | ---: | ---: |
| gap of 3 cohorts at most | 134 s | 25 s, 77 s | 536 s | 0.54% |
| gap of 1 | 71 s | 37 s, 89 s | 591 s | 0.58% |
| gap of 1, and wide waiters close only what blocked them | 61 s | 37 s, 112 s | 780 s | 0.56% |
| gap of 0.5, and no backfill past a writer that has waited 150 s | 51 s | 41 s, 89 s | unstable | 0.55% |

**A wrong guess.** We shipped the gap of 1 (400c1cb) on those 12 minutes. Over an hour, writers of the hottest files missed turn after turn, until after ten
minutes their fences became absolute and stalled the rest. The bound now grows to half the longest wait of such a writer (44ca1d1). An hour each, seeds 4127 and 2:

| | added wait p99 | long, p50 | long, p90 | wide, p50 | wide, longest | parked |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| gap of 1 (`-overdue 0`) | 37 s, 29 s | 106 s, 79 s | 325 s, 166 s | 44 s, 43 s | 713 s, 535 s | 0.66%, 0.64% |
| a gap that grows | 31 s, 27 s | 114 s, 100 s | 211 s, 189 s | 32 s, 33 s | 420 s, 324 s | 0.63%, 0.60% |

After 25 minutes of seed 4127, long runs had waited 94 s at the median, against 110 s with a gap of 3. So long runs gained little. Every rule that let fewer
requests pass a fence built convoys and was worse: cohorts that respect wide waiters, slow small readers that join cohorts, and wide waiters that respect
each other. Those were throwaway patches, and are not in the history.
