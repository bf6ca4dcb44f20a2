# A committed folder that is a target was never rebuilt

**Who found it.** A tester of file times, a model that wrote none of the code.

**How it showed.** With `site: page`, a later commit changed `page`, and no run's `make` filled `site` again. Release 0.5 does the same, unless the file was ahead of the clock. A `git pull` gets it right, and a clone only by luck.

**Cause.** No commit says when a folder's names changed, so a folder was shown as newer than every commit. A rule that has it as a prerequisite needs that.

**Fix.** Once a build tool runs, folders are [dated from their listings](../folders-and-make.md#a-folder-as-a-target).

A backup also [carries the mark](../folders-and-make.md#beside-git), and says whether the folder had lost a name since.

**Still open.** `make -r`, with rules under an unusual name, asks for nothing but its files. If one command has already looked at each folder among them, the kernel answers, and the branch never hears that a tool runs. Caching no folder's time ends that, but [makes every run's file calls 2 to 20 times slower](../folders-and-make.md#the-two-cases-that-stay).

**Test.** `faults/times/folder-target-is-never-rebuilt.sh`, whose case `unseen` is expected to fail, and `restore-hides-a-removal-from-make.sh`.
