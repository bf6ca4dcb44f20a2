# A new file hid the tracked ones from a wildcard

**Who found it.** A tester of the clients, a model that wrote none of the code.

**How it showed.** After an agent made `tools/new.c`, `git restore '*.c' Makefile` failed and restored nothing.

**Cause.** The index was not widened to a match if any changed file matched, though git does not match an untracked one.

**Fix.** Only a tracked file that is not staged counts as that match.

**Test.** `faults/git/wildcard-restore-misses-tracked-files.sh`.
