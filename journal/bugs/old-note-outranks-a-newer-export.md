# An old note outranked another user's export

- **Who found it.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** What a second user's export had written passed for the first user's edits, and undid a revert.
- **Cause.** A note counted for as long as its folder existed.
- **Fix.** A note counts only while the folder has [its mark](../importing-an-exported-folder.md#only-an-exact-record). A subfolder's own note outlived `cp -a new/. folder` in the first version of this, so a foreign mark above voids it too.
- **Test.** `TestAFoldersImportLandsOnlyWhatItsRecordShowsChanged`.
