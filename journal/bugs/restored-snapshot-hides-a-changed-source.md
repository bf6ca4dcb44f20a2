# A restored snapshot hid a changed source from `make`

- **Who found it.** A tester of the operator's tools, a model that wrote none of the code.
- **How it showed.** A run from it refreshed, and `make` kept the output of the old source.
- **Cause.** Its arrivals named the old cluster's versions, and every restored file has version 1.
- **Fix.** Each arrival now begins at version 0, so any restored file may have come with it. That costs a rebuild, and mends older backups too.
- **Test.** `TestASourceThatChangedBeforeABackupStaysNewerThanASnapshotsOutput`.
