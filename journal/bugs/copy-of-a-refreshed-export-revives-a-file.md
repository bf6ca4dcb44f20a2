# A copy of a refreshed export brought back a deleted file

- **Who found it.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** A `cp -a` copy, or another user, landed a file that an earlier export had left, or an edit that had been reverted.
- **Cause.** The mark named one version, and the folder held files of several.
- **Fix.** A copy has no [exact record](../importing-an-exported-folder.md#only-an-exact-record), and is refused. An export does not take the files that it leaves for the person's.
- **Test.** `TestAFoldersImportLandsOnlyWhatItsRecordShowsChanged`.
