# An export after a restore forgot the folder's other files

- **Who found it.** A tester of the operator's tools, a model that wrote none of the code.
- **How it showed.** After one file was exported again, the import put back all the others.
- **Cause.** The export kept an earlier note only if it had the same cluster's fingerprint.
- **Fix.** Exports and imports find the record in one way, which follows restores.
- **Test.** `TestAFoldersImportLandsOnlyWhatItsRecordShowsChanged` and `TestARecordOutlastsOnlyARestoreThatHasItsVersion`.
