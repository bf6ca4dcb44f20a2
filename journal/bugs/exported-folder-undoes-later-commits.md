# Importing an exported folder undid later commits

- **Who found it.** A tester, a model that wrote none of the code.
- **How it showed.** Files that nobody had edited in the folder went back to their old content.
- **Cause.** The import compared the folder with the head.
- **Fix.** [An export leaves a note](../importing-an-exported-folder.md).
- **Test.** The script of this name, and `TestAFoldersImportLandsOnlyWhatItsRecordShowsChanged`.
