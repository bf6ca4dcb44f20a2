# Two imports at once damaged the history

- **Who found it.** A tester of imports and exports, a model that wrote none of the code.
- **How it showed.** One listed a pack that the other had removed.
- **Cause.** The client left out its read of the manifest if it had any other read of the context.
- **Fix.** The gateway adds that read to every import that changes the history, and refuses a manifest whose parts are not all there.
- **Test.** [faults/bridge/import-race-breaks-git-and-backups.sh](../../faults/backups/import-race-breaks-git-and-backups.sh).
