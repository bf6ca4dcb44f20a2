# A move split hard links

**Who found it.** A tester of features in combination, a model that wrote none of the code.

**How it showed.** Two names of one file landed with different content.

**Cause.** Only the mount knows of hard links and of directories' modes, and it was not saved. Nor was `/dev/shm`.

**Fix.** All three move, and so do pipes and the sticky bit in scratch.

**Test.** `faults/crossings/move-splits-hard-links.sh` and `TestAMoveKeepsLinksModesAndPipes`.
