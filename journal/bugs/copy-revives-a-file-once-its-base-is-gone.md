# A copy brought back a deleted file under `retain`

- **Who found it.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** Once its version was freed, a copy's import added a file that a commit had deleted.
- **Cause.** A lost base was unknown only for paths that still had a file.
- **Fix.** With no [exact record](../importing-an-exported-folder.md#only-an-exact-record), a file is added only where the whole history shows it to be new.
- **Test.** `TestAFoldersImportLandsOnlyWhatItsRecordShowsChanged` and `imports/folder-with-no-record-is-refused`.
