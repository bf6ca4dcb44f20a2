# A second import undid what a check had written

- **Who found it.** A tester of the clients, a model that wrote none of the code.
- **How it showed.** A file that a required check had added to was put back as it was exported.
- **Cause.** The note took what had landed, which the folder did not have.
- **Fix.** The record takes the hashes of the bytes that were read from the folder.
- **Test.** `TestAFoldersImportLandsOnlyWhatItsRecordShowsChanged`.
