# An import after a rollback revived deleted files

- **Who found it.** A tester of imports and exports, a model that wrote none of the code.
- **How it showed.** After `--base NEWER --rev OLDER`, the next import merged from nothing.
- **Cause.** The two revisions' notes needed each other, and such a circle counted as broken.
- **Fix.** A note is broken only if it leads to a missing one, which mends stored circles too. A rollback also removes the notes of what it undoes, as `revert` does, so importing the newer revision brings it back.
- **Test.** [faults/bridge/import-after-rollback-revives-files.sh](../../faults/imports/import-after-rollback-revives-files.sh), `TestNotesThatNeedEachOtherAreWhole`, and the rollback in `TestGitCases`.
