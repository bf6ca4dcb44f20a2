# A move makes an output newer than its source in scratch

**Who found it.** A tester of recent fixes, a model that wrote none of the code.

**How it showed.** A branch built a file of the workspace from one in `/tmp`, and edited that one. After a move, or from a snapshot that kept `/tmp`, `make` did nothing and the stale output landed. 0.4 does the same.

**Cause.** A loaded branch's writes get new times, while the scratch folders keep their old ones.

**Fix.** None yet, and none was tried. Newer times for all of scratch would hide a workspace's edit from an output in `/tmp`. Either both must keep their times, or one mapping must move both.

**Test.** `faults/mount/move-makes-output-newer-than-scratch.sh`.
