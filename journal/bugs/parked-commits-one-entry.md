# Parked commits became one entry that could not be sent

- **Found by.** A tester of the sequencers and a run's lifecycle, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Nineteen commits of 15 MB woke together. They were acknowledged, and no store could ever fetch them.
- **Cause.** A batch's size was tested only between groups of calls, and not while waiters were resumed.
- **Fix.** Every loop that decides commits stops at a full batch, and every record counts. A frame may now be 4 GiB, so a log that has such an entry serves again.
- **Test.** [faults/ledger/parked-commits-one-entry.sh](../../faults/ledger/parked-commits-one-entry.sh), which fails at 9887434.
