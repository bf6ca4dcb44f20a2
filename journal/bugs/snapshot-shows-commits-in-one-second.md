# A snapshot shows later commits in one second

**Who found it.** A tester of the fixes to refreshes and snapshots, a model that wrote none of the code.

**How it showed.** In runs from a snapshot that kept a scratch folder, Python with its bytecode in `/cache` imported an older version of a file. 0.4 did not.

**Cause.** [Such a snapshot's writes now keep their times](move-makes-output-newer-than-scratch.md), so every later commit is shown just before the first of them.

**Fix.** A snapshot's writes are again loaded at the present. The kept files that were newer than the first write take their places among them, and the worker puts those times in the archive's headers.
A branch that begins again beside files which are already unpacked gets the times of that first load. A move still keeps every time, since the same branch goes on.
It costs a tool that records the times of kept files, such as `ninja`, one more build.

**Test.** `faults/record/snapshot-shows-commits-in-one-second.sh` and `TestASnapshotsScratchFilesMoveToThePresentWithItsWrites`.

At first the kept files followed a commit that was ahead of the clock, and so were newer than later edits in `/tmp`. `TestAFileAheadOfTheClockPutsNoScratchFileThere` shows that.
Each refresh that brought changes still puts them up to a millisecond ahead.

Adding the snapshot's age to every time was rejected on paper. The first write would still lie as far back as the run had lasted, and so would the commits since then.
