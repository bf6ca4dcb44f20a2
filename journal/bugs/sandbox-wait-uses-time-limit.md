# Waiting for a sandbox used the time limit

- **Found by.** A tester of the sequencers and a run's lifecycle, a model that wrote none of the code, found it at 9887434.
- **How it showed.** A run was killed before its agent had started.
- **Cause.** The leader's backstop counted the wait.
- **Fix.** The worker's report of the wait resets it.
- **Test.** [faults/ledger/sandbox-wait-uses-time-limit.sh](../../faults/ledger/sandbox-wait-uses-time-limit.sh), which fails at 9887434.
