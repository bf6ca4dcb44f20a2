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

**Next.** Keep each package's test result and vet report with what it saw, as a set-up's result is kept, so that a check repeats only what its change can reach. Batches would divide the CPU by their size.
