# A run that had restarted died with its zone

**Who found it.** A tester of nodes' health, a model that wrote none of the code.

**How it showed.** A detached run started again in its gateway's zone, with its restart unused, and was killed when that zone was lost.

**Cause.** Whether it needed a second copy was decided once, for its first worker.

**Fix.** There are always [two copies](detached-run-has-one-copy.md).

**Test.** `faults/health/moved-run-dies-with-its-zone.sh`.
