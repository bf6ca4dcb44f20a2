# A run that the leader ends keeps nothing

- **Who found it.** A tester of runs, a model that wrote none of the code.
- **How it showed.** A worker died during the check of an automatic apply, and the run could not start again. Its finished agent's changes were gone.
- **Cause.** Only a worker could store kept changes, though they were already in a snapshot.
- **Fix.** The leader is told which snapshot has a finished agent's changes, and names it in the run's last record, unless the run was killed on request. Readers of receipts follow that name.
- **Test.** `faults/apply/leader-ends-an-auto-apply.sh`.
