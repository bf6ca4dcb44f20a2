# Exact shortcuts

Kept set-ups and checks that are made ahead let bad changes land and refused good ones. The leader validates reads, and cannot see a wrong verdict or a missing write. So a shortcut now counts only where it is exact.

| shortcut | it was | it is |
| --- | --- | --- |
| a check ahead | its verdict and its writes were replayed | only a pass that leaves nothing to land counts, so nothing is replayed |
| a step's workspace files | every change was made again | only new files are. Any other step runs each time |
| a step's `/cache` | an overlay | a plain copy for each check |
| a step's programs | assumed to last a day | an image's digest, or a watch on the folders |
| Go's builds | passed on when the modules changed | made afresh then |

An overlay with `redirect_dir` and `index` would be nearly exact and much quicker than a copy, but needs real root in the mounting namespace. Noticing a refused rename and starting again would be one more guess.

A run that has failed ahead is checked again at its turn. Nobody builds on it meanwhile, or each run behind it would be checked twice more.

`TestWarmChecksAndThoseMadeAheadEndAsColdOnesDo` takes 1,500 seeded runs through three workers: one with the step and the check as one program, one that keeps results, and one that also checks on top of a rival. Verdicts, sealed changes and trunks must be equal. The simulation still has no set-up steps, since the keeper uses a real disk and blocks on channels.
It found one more difference: a new file took the output mark from a record, where the run had removed a source at that path. A record no longer holds there.

## What it costs

`checkedruns` offered 30 changes under `go test` of ten packages, with two workers, no batches and seed 8301. Each ran once, on eight cores that other work oversubscribed several times, so only the counts and the ratios mean much. No version was checked again from cold.

| | landed a minute | checks for a landing | the checks' CPU for a landing, s |
| --- | ---: | ---: | ---: |
| git's queue | 14.7 | 1.07 | |
| before | 20.2 | 1.54 | 6.3 |
| after | 20.0 | 1.50 | 5.4 |

Go's results are still shared, so that load hardly changes. Another step's `/cache` is copied for each check. On ext4 and busy cores, 1,000 files of 20 KiB took 0.1 to 0.3 s, and 10,000 took 1.1 to 2.2 s, where an overlay took under 1 ms. That build also gave each file a new time. A worker's first step waits about half a second more, to watch 18,000 folders, and that was before it looked at each file's links.
A check whose writes land, and a step that edits files, lose their shortcuts altogether. That was not measured.
