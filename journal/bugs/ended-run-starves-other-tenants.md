# A build that had ended starved other tenants

**Who found it.** A tester of load, a model that wrote none of the code.

**How it showed.** One tenant had 30 small sleepers and ended a build of 1.5 GiB. Another then got one sandbox, on a worker that was 97% free.

**Cause.** Every live run claimed the mean peak of its tenant's ended runs, and the sum counted against everyone without bound.

**Fix.** A run that has stopped growing, and has lasted twice as long as those that ended, claims what it holds. Until then, guesses about such runs count against other tenants only up to 70% of the memory,
so the part that is kept for tenants below theirs stays free. Large runs of another tenant can still wait for those guesses to fade.
We did not bound a guess by its tenant's part: two tenants whose runs really do grow late could then claim 105% together, and lose runs.

**Test.** `faults/load/ended-run-starves-other-tenants.sh` and `TestALargeRunThatHasEndedKeepsNoSmallOnesOut`.
