# A move makes an output newer than its source in scratch

**Who found it.** A tester of recent fixes, a model that wrote none of the code.

**How it showed.** A branch built a file of the workspace from one in `/tmp`, and edited that one. After a move, or from a snapshot that kept `/tmp`, `make` did nothing and the stale output landed. 0.4 does the same.

**Cause.** A loaded branch's writes get new times, while the scratch folders keep their old ones.

**Fix.** Where scratch folders come along, each write is loaded at the time that it had, so both keep their times. Commits since then are shown just before the first write, as in a branch that never moved. A snapshot with no such folders still loads its writes at the present, which leaves those commits their stored times.

Moving the scratch files' times instead was rejected on paper: it would spoil every cache that records them. [Snapshots came to do so after all](snapshot-shows-commits-in-one-second.md).

**Test.** `faults/mount/move-makes-output-newer-than-scratch.sh`, and `TestALoadedWriteKeepsItsPlaceAmongScratchFiles`. The test against a local folder loads in both ways.
