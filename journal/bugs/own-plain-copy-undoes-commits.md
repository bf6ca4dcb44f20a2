# A user's own plain copy undid commits

- **Who found it.** A tester of the code's assumptions about other programs, a model that wrote none of it.
- **How it showed.** Under another umask, or on a file system with no time of birth, a copy landed whole.
- **Cause.** Likeness compared modes and times of birth.
- **Fix.** Likeness is gone. A folder with no [exact record](../importing-an-exported-folder.md#only-an-exact-record) replaces nothing.
- **Test.** `TestAFoldersImportLandsOnlyWhatItsRecordShowsChanged` and `imports/folder-with-no-record-is-refused`.
