# A retry knows its way

This goes on from [wide-runs-pile-up](bugs/wide-runs-pile-up.md). Waits are added waits in seconds, from the load model with a mount's times unless a row says otherwise.

## The problem

`tidewater` at scale 1 for ten minutes (seed 501) gave long runs 144 at the median and 302 at worst, and their backlog grew: 7, 39, 55, 60 by quarter. 62% of the slowest ones' wait was behind wide runs.
A real cluster of that size that lost a zone gave 60 and 193 in 200 s.

## The limit

Nearly every long run reads the ten most popular files, and one of those is written about every 23 s. A commit's reads must be current, so long runs and those writers must alternate: a batch of 61 s, and then a gap of *g*.

- A long run waits half a cycle, (61 + *g*) / 2, and loses 5 s to its first reads.
- A wide run meets about two of a batch's runs, so it lands only in a gap. It waits (61 − *g*) / 2 at the median, and loses 15 s to its first attempt.

**So the two medians add up to about 81, whatever the gap.** It only moves time from one class to the other. The last long run to arrive may need 122 + *g* to land, so a trial needs a drain of three minutes or more.

## How it was measured

Ten minutes at scale 1 take the model 170 s. So most figures are from a *thinned* model, which takes 20. It has one tenant, and plays in full only the runs that think for 20 s or write a file that is held or that a long or wide run uses.
The others' writes land in bulk. It leaves out the rules for shares, and is kinder: 109 for long runs at the start, against 144, and 57 against 63 near the end.
It is in e8fb49e1, with a switch for each rule below: `THIN=1 go run ./internal/check/loadmodel`.

## What they waited for, and the changes

Each row adds to the one above. Cells have seeds 841, 842 and 843, thinned.

| | long, p50 | long, worst | wide, p50 | wide, worst | wide runs' attempts |
| --- | --- | --- | --- | --- | ---: |
| before | 111, 103, 112 | 280, 256, 319 | 65, 67, 68 | 179, 212, 212 | 2.88 |
| a retry fetches along its trail | 52, 57, 63 | 112, 138, 154 | 27, 29, 32 | 124, 139, 140 | 2.54 |
| a doomed attempt finishes its stream of files | 60, 54, 49 | 154, 97, 129 | 29, 30, 32 | 105, 97, 130 | 2.30 |
| **a run that lost to a wide commit joins a batch** | 47, 54, 53 | 115, 111, 101 | 31, 25, 33 | 105, 118, 126 | 2.28 |

The medians now add up to 78, 79 and 86, which is the limit.

**The trail.** About 36 wide runs wait for each gap, and each overlaps a quarter of the others. They go in rounds, and a round took 10 s, so the gap grew, and more came.
A worker now remembers the paths of a lost attempt in their order. The next fetches up to 256 in one call, but never past a pause, and at most about twice what it has used. Nothing counts as read until it is asked for.

These are real processes with round trips of 2 ms, old and new in turn. Cells are the milliseconds of the second attempt's stream.

| | before | with the trail |
| --- | --- | --- |
| rewriting 800 files that a rival had changed | 3,185, 3,325, 3,400 | 283, 361, 323 |
| reading 300 of those | 1,478, 1,439, 1,354 | 160, 123, 127 |
| rewriting 800, of which a rival had changed one, on an idle cluster (one run) | 341 | 434 |

**Our wrong guess** was that a real retry always paid a round trip for each file, as the model's did. The last row shows that it does not while the worker's cache has heard of every change since.
That fails after a gap in the news, and where commits outrun [the cache's budget](forty-thousand-a-second.md). So the model's first row is worse than a healthy cluster of scale 1, and the trail gains less there. We have not measured it on one.

**The stream.** A doomed attempt went on finding keys only once it had 128, but a run is broad at 100. One that was stopped between the two joined a batch, asked for each further key alone, and ended 12 s after the rest.
One that was stopped sooner lost again. Now an attempt goes on while paths come with no pause. That shows in attempts, and is within the noise of the waits.

**The rival.** A run held by age if it had lost to a commit that read much. A wide commit does, so one long run in twelve started alone, in the gap. Writers parked behind it, and the next batch waited a minute for those.

## Results

| the whole model, seed 501 | long, p50 and worst | wide, p50 and worst | all, p99 | the last lands after |
| --- | --- | --- | ---: | ---: |
| before | 144, 302 | 65, 222 | 23.8 | 205 |
| all three, in a draft with 1 ms for a known file and a stream of 32 keys | 63, 118 | 32, 107 | 27.0 | 135 |

**It costs the p99 of all runs 3 s** on that one seed. Batches come more often, and 12,600 attempts held everything where 9,600 had.
Over 40 random mixes (`-seed 9100 -scale 0.03 -duration 3m`) p99 is 0.78 of what it was by geometric mean: over a tenth better in 21, and 1.29 times as long in one. Sixth attempts fell from 11 to 4.

Every run landed in each of these, on fresh seeds.

| | long: p50, p99; backlog by quarter | wide: p50, p99; backlog |
| --- | --- | --- |
| the whole model, an hour, a failover every 10 minutes (14.3M runs, seed 831) | 56, 127; 21, 20, 22, 21 | 27, 88; 14, 13, 14, 15 |
| thinned, an hour, a failover every 7 minutes | 54, 144; 21, 22, 19, 23 | 32, 94; 13, 16, 13, 13 |
| thinned, scale 10, 20 minutes, a failover every 6 | 69, 202; 151, 296, 418, 242 | 20, 83; 115, 112, 117, 125 |

## What did not help

Cells are p99, long and then wide, over 16 minutes with a failover every five.

| | seed 821 | 822 | 823 |
| --- | --- | --- | --- |
| **as it is** | 102, 89 | 127, 83 | 94, 87 |
| a batch waits neither for holders that started after it opened, nor for the writers behind them (`FW=1 ST=1`) | 102, 120 | 235, 122 | 92, 99 |
| and the gap is a third of a turn, not half (`G=3`) | 90, 132 | 117, 121 | 84, 87 |

At scale 1 that only moves time between the classes, and it would let a batch overtake a parked commit once, so it is not kept. **At scale 10 it may be worth that.** Over 12 minutes of one seed, the last row gave long runs a p50 of 48 and a p99 of 104, against 66 and 163. Wide runs had 31 and 87, against 19 and 83.

A gap of a quarter gave medians of 46 and 36 against 52 and 38 on one seed, and changed nothing in the mixes. Letting a batch's members start while their late writes are still read (`AD=1`) changed nothing.

## What still stands in the way

- **Slow ordinary runs hold up batches.** One that thinks for 40 to 60 s loses four times, and then holds its reads. If it starts alone, or late, a batch may wait for it. At scale 10 that is most of the slowest long runs' wait.
  Such runs are also the last to land, up to three minutes after arrivals stop.
- **`coding-agents --variant first-test` still has a growing backlog if agents rerun.** At scale 0.02 over eight hours it is 304, 980, 1,498, 2,255 by quarter, where `last-test` stays near 160.
  An agent reads 100 library files in its first turn, so we reckon that a third of all passes meet an edit of one. Agents then pay 1.7 passes, which looks like more than the busy projects have room for.
  Eleven variants of the rules for holding by age all still grew. The best gave 150, 362, 520, 608 over four hours, at 1.77 passes: it lets a writer past any key that two hold. Agents that refresh do keep up.
- **Readers beside writers of their files get 77% of their share at worst,** where they got 27%. A first attempt reads for 1.8 s, the batch before it takes up to 2.35, and its own 2.05. That is 6.2 s where the promise allows twice its 2 s of thought,
  so a window lacks 2.2 s of 10. Only a faster first read would close that. With quick reads no window is short.
- **The model has no backlog after an outage, and loses no workers.** In a real power cut at full size with these changes, none of 66 long runs and 34 of 53 wide ones had landed when the trial ended, and some had four aborts.
  That trial was too short to say whether they would have. It was not traced.
- **A new leader forgets how often short commits have met long runs,** so the first few after a failover abort one. That was read in the code, and not measured.

The model's `first-test` with refresh had seemed to miss its bound with a mount's times. That was the model's fault: at pace 0.05 it shortened thinking and not reading, so a read of 12 ms was reported as 240.
