# A run from a snapshot undid another's commit with a patch

**Who found it.** It was a lead from reading the code. A model that wrote none of that code showed it.

**How it showed.** After a refresh, an agent made a patch or an archive of the commit that it had begun at, and took a snapshot. A run from that applied it, and landed without the rival's change. The branch itself ends `git_undo`.

**Cause.** The guard remembers that git has printed the way back, and which programs have opened old objects. A snapshot had neither.

**Fix.** It has both. It also has the older commit that `HEAD` was last at, by which `git status` knows that it compares the past with the present.

**Not done.** By reading, a moving branch that has to leave `.git` behind for its size leaves the guard too. It is told that `.git` was lost.

**Test.** `faults/run git/snapshot-forgets-a-patch`, and `TestASnapshotKnowsThatGitsFilesAreInThePast`. The programs' names have none.
