# Two lines starved a parked commit

**Who found it.** A tester of the core, a model that wrote none of the code.

**How it showed.** Plain runs took turns at each of two context keys. A commit that put both never found both free.

**Cause.** A commit keeps no place in a line. It had read nothing, so it was never aborted and never came to reserve.

**Fix.** A waiter that younger runs have overtaken five times [claims its keys](../claims.md).

**Test.** `faults/reservations/two-lines-starve-a-parked-commit.sh` and `TestNoStreamOfYoungerHoldersStarvesAWaiter`.
