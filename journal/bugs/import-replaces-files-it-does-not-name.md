# An import replaced files that it did not name

- **Who found it.** A tester of imports and exports, a model that wrote none of the code.
- **How it showed.** Of 152 files that the winner had changed, most were replaced without a word.
- **Cause.** The retry of [the same](folder-import-overwrites-the-winner.md) bug, with a receipt that stops at the first conflicts.
- **Fix.** Nothing is replaced. After a conflict the client lists the workspace again, and names each of the folder's paths that changed. That costs one more listing.
- **Test.** [faults/bridge/import-replaces-files-it-does-not-name.sh](../../faults/imports/import-replaces-files-it-does-not-name.sh).
