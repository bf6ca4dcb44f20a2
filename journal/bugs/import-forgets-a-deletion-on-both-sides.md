# A folder's record kept a file that both sides had deleted

- **Who found it.** A tester of this change, a model that wrote none of the code.
- **How it showed.** After the run's deletion was reverted, importing the untouched folder with `--delete` deleted the file again.
- **Cause.** Only the deletions that an import sent were noted. The story's model had the same gap.
- **Fix.** Every listed path that neither side has is noted as having no file.
- **Test.** `TestAFoldersImportLandsOnlyWhatItsRecordShowsChanged`, and `TestARecordFollowsWhatBothSidesAndSubfoldersHaveDone`.
