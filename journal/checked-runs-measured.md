# Checked runs, measured

**Problem.** Nothing in the project measured the main job as teams do it, under a required check. `internal/check/checkedruns` now does, beside a merge queue of plain git.

**Choices.** No two changes edit one file, so git's queue never has a conflict of text, and only the check sets changes against each other. That favours the baseline. CPU is that of whole cores, since kernel threads do part of a check's work.
The tool drives the command line, so that it can measure any release. Its judge replays the scripts of the changes that landed, and compares the trunk with that.

**The trial.** The repository is this project at 114f150c, vendored. The check is `go test` of ten small packages, and the set-up compiles them. 25 changes arrived at once, of which one was bad and two were a pair.
Each row alternated with git's queue on a separate machine of 32 cores, with two workers and seed 4107. Only the last version was checked again from cold, so these are not full results. No trial that ended had a violation or an abort.

| | landed a minute | CPU s for a landing | a lone landing, s | its CPU s |
| --- | --- | --- | --- | --- |
| git's queue, six trials | 62 to 71 | 3.1 to 3.6 | 0.6 to 0.8 | 1.3 to 1.8 |
| set-up and turns (a4d5a1e3) | 18, 18, 16 | 15, 15, 17 | 2.8, 2.8, 2.9 | 11 |
| with checking ahead, and each check vetting for itself (f5fc3601) | 35, 33; one was stopped at 220 s | 28, 29 | 4.5, 4.8 | 15, 16 |

The host withheld 570 s of CPU from the trial that was stopped, against 3 and 19 s from the other two. It was not traced further. Release 0.5 was not run on this load.

**What it says.** We land half as many as git's queue, where the target is twice. The limit is a check's CPU, which is eleven times that on the local disk. There Go repeats cached results for the nine packages that a change leaves alone, and we link, vet and run all ten.
So the ratio of 2.0 to 2.7 on golang/tools does not carry over to a change that touches little of what is checked. At 28 s of CPU for a landing, 32 cores could land 69 a minute at most.
Checking ahead doubles the rate, and nearly doubles the CPU: the checks on top of a bad change are wasted.

**Next,** and [since built](checks-by-package.md). Keep each package's test result and vet report with what it saw, as a set-up's result is kept, so that a check repeats only what its change can reach. Batches would divide the CPU by their size.

## With checks by package

The same ten packages, at b03dd919, with 60 changes in the standard mix and seed 5209. We landed 1.6 to 2.1 times as many as git's queue.

    checkedruns -repository … -changes 60 -cold 1 -seed 5209 -setup "go test -run '^$' …" -check 'go test …' -workers 2

| three trials each | landed a minute | checks for a landing | CPU for a landing, s | a lone landing, s |
| --- | --- | --- | --- | --- |
| Branchyard | 142, 157, 119 | 1.5, 1.4, 1.9 | 6.3, 6.9, 8.1 | 1.0, 1.0, 1.1 |
| a serial merge queue of plain git | 74, 74, 74 | 1.03 | 3.1 | 0.65, 0.64, 0.61 |

The slowest trial's host withheld 110 s of CPU, against 25 and 51.
A lone landing took 3.3 to 3.9 s of CPU in all processes, against 1.7 to 2.0, and a lone refusal 0.7 to 1.2 s against 0.5. No trial had a violation or an abort.

With `-changes 500 -batch 128`, each of three trials was stopped after 130 s, its set-up included. So batches had not come near ten times git's queue on that mix.

With a fifth of the changes bad, at 7bdf5cb5, we landed 1.7 to 2.0 times as many as the queue. That took 2.3 to 2.5 checks and 11 s of CPU for each landing, against 1.3 and 4.2 to 4.6 s. A lone landing took 1.0 to 1.2 s against 0.7 to 0.8, and a lone refusal 1.0 to 1.3 against 0.8.

## With names

At 269119d5, [a failed batch names suspects](naming-suspects.md). These ran in this order on 32 cores, with two workers, and only the last version was checked again from cold. None had a violation.

| trial, seed | landed a minute | checks for a landing | CPU s for a landing | a lone landing, s | CPU s that the host withheld |
| --- | ---: | ---: | ---: | ---: | ---: |
| git's queue, 40 changes, 7101 | 38 | 1.05 | 5.3 | 0.83 | 194 with the next |
| 60 good changes, no batches, 7101 | 130 | 1.00 | 8.5 | 2.1 | |
| 500 in batches of 128, 7101 | 608 | 0.10 | 1.4 | 2.2 | 137 |
| the same with `-quiet` | stopped after 200 s, its set-up included | | | | 45 |
| 500 in batches, 7102 | 662 | 0.09 | 1.3 | 3.6 | 62 |
| git's queue, 7103 | 67 | 1.05 | 3.5 | 0.65 | 0.5 |
| 500 in batches, 7103 | 713 | 0.08 | 1.2 | 1.0 | 33 |

The one pair of trials on a calm host, 7103, is 10.7 times the queue. Against the 74 a minute that the queue did earlier, the three are 8.2 to 9.6 times. The tool's bad changes name their own files, which is the best case.
With `-quiet` they name only their package, as a change that breaks an older test does. **That misses the target.** The model takes 200 checks for it, and a lone check took 3 to 8 s of CPU in these trials, so 32 cores need 20 to 50 s for the probes alone.
Splitting in two or three, a search for each folder and no screening were each within 15% in the model, so none was kept. Two of the three lone landings in batches missed their target too, while the host withheld CPU.

A profile of a lone check on four cores has 0.55 s of CPU in `go`, 0.45 in 71 stand-ins and 0.35 in the worker, beside 0.3 in the tools. A stand-in takes 10.5 ms to start, of which 7 are the binary's floor.

## Ten packages chosen afresh

At cfb85598, on 32 idle cores with two workers. The subject is still this project at 114f150c, and the check tests `batching`, `budget`, `cache`, `fairqueue`, `rope`, `workpool`, `edit`, `hashchain`, `patch` and `access`. Some of them may have been among the first ten, whose list was not kept.
Two versions of each trial were checked again from cold, and none had a violation. A first trial, seed 8301, was to check all 53, and was stopped after 330 s with no report.

| trial, seed | landed a minute | checks for a landing | CPU s for a landing | a lone landing, s | a lone refusal, s |
| --- | ---: | ---: | ---: | ---: | ---: |
| git's queue, 50 changes, 8301 to 8303 | 63, 81, 64 | 1.04 | 4.0, 2.9, 3.9 | 0.6, 0.5, 0.9 | 0.7, 0.8, 0.9 |
| 50 changes, 8302 and 8303 | 162, 68 | 1.4, 1.9 | 7.4, 9.1 | 0.7, 1.1 | 1.1, 1.0 |
| 500 in batches of 128, 8304 to 8306 | 1,019, 1,070, 432 | 0.09, 0.09, 0.10 | 0.9, 0.9, 2.7 | 1.7, 1.0, 1.0 | 0.8, 1.5, 1.0 |

So each target is met by some seeds and missed by one: 2.0 and 1.1 times the queue without batches, and 15, 15 and 6 times its mean with them. The host withheld little CPU from the two slow trials, and neither was traced.
Seed 8303 had one abort for a conflict, and its median wait was 35 s of a trial of 42, which suggests one long stall. Seed 8306 took three times the CPU for as many checks.
