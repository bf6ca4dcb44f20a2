# A pathspec that matched nothing was no read

**Who found it.** A tester of the clients, a model that wrote none of the code.

**How it showed.** `git restore FILE` said that there was no such file. A rival added it, and the run still committed.

**Cause.** Git answers from the index, and only some commands had their paths recorded.

**Fix.** Every command that may change the index reads the paths that it names. So does one that is not listed.

**Test.** `faults/git/pathspec-that-misses-is-no-read.sh`. Its case `rm` passed before.
