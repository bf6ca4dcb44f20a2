# `--reserve` missed files made while the run waited

**Who found it.** A tester of the ledger, a model that wrote none of the code.

**How it showed.** Two runs reserved `parser/**` in turn. A third changed a file that the first had added, in the middle of the second's attempt.

**Cause.** The patterns were matched once, before the wait.

**Fix.** Each attempt that reserves matches them again when its turn comes, and asks for what it lacks, until a match finds nothing new. That covers restarts and later attempts too.
It costs a second match whenever anything has landed since the first.

**Test.** `faults/ledger/reserve-misses-files-made-while-waiting.sh`.
