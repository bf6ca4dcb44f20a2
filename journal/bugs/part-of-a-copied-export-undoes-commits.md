# Part of a copied export undid commits

- **Who found it.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** Importing a copy's subfolder, or its parent, overwrote a later commit.
- **Cause.** The mark was looked for only on the imported folder, and a folder with none landed whole.
- **Fix.** A folder with no [exact record](../importing-an-exported-folder.md#only-an-exact-record) replaces nothing.
- **Test.** `TestAFoldersImportLandsOnlyWhatItsRecordShowsChanged` and `imports/folder-with-no-record-is-refused`.
