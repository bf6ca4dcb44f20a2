# A check gave one commit's files the same time

**Who found it.** A tester of file times, a model that wrote none of the code.

**How it showed.** A commit built and then edited the source. A later check's `make` kept the stale output, which a plain run would have built again. Release 0.5 does the same.

**Cause.** A check showed all commits within a millisecond, with a nanosecond for each.

**Fix.** A check's view is an ordinary one that ignores the stored times between commits, and lies in the last 0.2 s. The room shrinks with the distance: 100,000 commits back, a commit has room for about 40 files, and the rest share a time.

**Test.** `faults/times/check-ties-a-commits-files.sh`. The stories no longer take an equal time for a newer one in a check.
