# Narrow holders starved a wide run

**Who found it.** A tester of the core, a model that wrote none of the code.

**How it showed.** A run that rewrote 800 files never began its next attempt while short runs each reserved one of them.

**Cause.** It got in line only at the key that it found held, so it could be passed once at each of the others.

**Fix.** A waiter that younger runs have overtaken five times [claims its keys](../claims.md).

**Test.** `faults/reservations/narrow-holders-starve-a-wide-run.sh` and `TestNoStreamOfYoungerHoldersStarvesAWaiter`.
