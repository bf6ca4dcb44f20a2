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
