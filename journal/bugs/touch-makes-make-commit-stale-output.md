# A touched stamp was older than its outputs

- **Who found it.** A tester of the mount, a model that wrote none of the code.
- **How it showed.** While files were ahead of the clock, `make` kept a stale output.
- **Cause.** The mount turned "now" into the worker's clock, and kept that as a date.
- **Fix.** A plain touch is timed as a write.
- **Test.** [faults/mount/touch-makes-make-commit-stale-output.sh](../../faults/times/touch-makes-make-commit-stale-output.sh), and `TestABranchOrdersItsFilesAsALocalFolderDoes`.
