# Later readers starved a parked commit

**Who found it.** A tester of the core, a model that wrote none of the code.

**How it showed.** Overlapping runs with `--reserve` all read one file. A commit to it stayed parked for as long as they went on.

**Cause.** Only the start of an attempt queued behind a parked writer. A read taken during one did not.

**Fix.** A waiter that younger runs have overtaken five times [claims its keys](../claims.md).

**Test.** `faults/reservations/later-readers-starve-a-parked-commit.sh` and `TestNoStreamOfYoungerHoldersStarvesAWaiter`.
