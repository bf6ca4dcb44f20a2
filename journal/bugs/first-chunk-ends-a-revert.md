# A conflict at its first chunk ended a large revert

**Who found it.** CI, in which `TestALargeRevertLandsAmongRivals` failed once.

**How it showed.** The revert ended `conflict` after two attempts. With 14 copies of the test side by side, 1 of 56 reverts did, and a print showed that the leader had refused its first chunk.

**Cause.** A rival can pass the revert's reservation until a chunk is logged. The worker counted a chunk as logged once it was sent, and an attempt that has logged one is the run's last.

**Fix.** A chunk that is answered with a conflict no longer counts. So that this answer is certain, the leader acknowledges the repeat of a logged chunk even if the run has been passed since.

**Test.** That test, which shows it only by chance. Nothing tests the repeat.
