# Applying a failed import damaged the history

- **Who found it.** A tester of imports and exports, a model that wrote none of the code.
- **How it showed.** Backups failed afterwards.
- **Cause.** `apply` put back the manifest as it had been when the import failed.
- **Fix.** Only the import itself changes the history. An `apply` lands its files and notes, and the next import brings its commits.
- **Test.** [faults/bridge/applying-a-failed-import-breaks-backups.sh](../../faults/backups/applying-a-failed-import-breaks-backups.sh).
