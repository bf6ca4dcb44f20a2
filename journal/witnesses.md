# Agents print a witness of what they saw

**Problem.** The checker replays committed scripts in version order and compares the result with the cluster. That
finds a stale read only if the read changed something that is still there at the end. In `tidewater` a run reads 8 files
and lists a directory, and most runs write nothing that depends on them. In `commit-path` no write depends on any read.
A cluster that validated no read-only file would pass.

**Options.**

| Option | Catches | Cost |
| --- | --- | --- |
| Final state and sampled snapshots | Reads that shaped a surviving or sampled write | None |
| Put `{digest}` into each run's writes | The same reads as a witness, until the file is overwritten | Changes a frozen mix; SHA-256 of every byte read |
| Trust the read sets in the history | What `verify` already checks | Misses any read that the branch failed to record |
| The agent prints a hash of all that it saw | Every read of every run, on any trace | xxhash of the bytes read, and 17 bytes of output |

**Choice.** The witness. It is also checked for runs that crash, at their fork, which is the only evidence that an
attempt that does not commit still saw one prefix.

**Measured.** Three bugs were planted in the branch's read set, one at a time, and run on a real cluster with inline
agents for 4 s each. The table counts violations.

| Planted bug | Scenario | Witness | Snapshots | Final state |
| --- | --- | ---: | ---: | ---: |
| Files that are only read go unvalidated | `hot-files` | 136 | 0 | 0 |
| the same | `scramble`, 100 runs/s | 33 | 17 | 3 |
| Context reads go unvalidated | `scramble`, 100 runs/s | 7 | 6 | 1 |
| Listings go unvalidated | `scramble`, 100 runs/s, three runs, the last with plain retry | 0, 10, 2 | 0, 8, 0 | 0, 0, 0 |
| the same | `scramble`, 300 runs/s | 12 | 0 | 0 |

`verify` passed in the two cases where it was run (context reads and listings), since an unrecorded read is not in the
history. One short run missed the listing bug altogether, so a few seconds of `scramble` is a smoke test and no more.

**What it does not prove.** The two interpreters share an author and the parsed steps. As a guard against a shared
misreading, a third one was written in Python from the format's text, and it gave the exported files for the example
trace and three `scramble` traces (847 commits). It was not kept.

**Cost.** Runs are not stored: a generated run is a function of its number, and a file's run is found by its offset.
Files are kept as a literal head and a filler tag. Replaying ten minutes of `tidewater` at scale 1 (2.4M runs, 2M files)
took 142 s and 2.3 GB on a busy machine (`go test ./internal/checker -bench Replay`). The largest costs were cache
misses in the path maps and in the Zipf tables; hashing the filler, which was expected to dominate, was about a fifth.
