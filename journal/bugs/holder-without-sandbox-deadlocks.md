# A holder with no sandbox deadlocked a worker

- **Found by.** A tester of the sequencers and a run's lifecycle, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Its waiters had the last ones.
- **Cause.** The leader could not see a wait for a sandbox.
- **Fix.** The worker reports it every 20 s, and those who wait in sandboxes are let past.
- **Test.** [faults/ledger/holder-without-sandbox-deadlocks.sh](../../faults/ledger/holder-without-sandbox-deadlocks.sh), which fails at 9887434.

Nobody passes a sixth attempt, so that case still ends by its time limit.
