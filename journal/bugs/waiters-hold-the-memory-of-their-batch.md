# Agents that waited in a batch held the memory for its check

- **Found by.** A tester of batches and mending together, a model that wrote neither, at b03dd919.
- **How it showed.** Two agents of 320 MiB waited in `submit` on a worker of 1 GiB. The first run of their batch had given up its sandbox, and got no other. All three waited for ever, with their clocks stopped.
- **Cause.** A turn that lapses frees those behind it, but not its passengers. Admission also took the check to be as large as the waiters.
- **Fix.** A batch or a probe whose check has not begun in time is broken up. A run that has the turn also starts if all of its tenant's others have stepped aside, and what they really hold leaves room.
- **Test.** [faults/checks/waiters-hold-the-memory-of-their-batch.sh](../../faults/checks/waiters-hold-the-memory-of-their-batch.sh), which fails at b03dd919, and `TestPassengersLeaveARunThatCannotBeginItsCheck`.
