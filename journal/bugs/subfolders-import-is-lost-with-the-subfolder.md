# A subfolder's record was lost with the subfolder

- **Who found it.** A tester of this change, a model that wrote none of the code.
- **How it showed.** After `W/d` was imported alone and then renamed, importing `W` landed half of the rename. A subfolder that was made anew brought back a deleted file.
- **Cause.** The first version of the exact record wrote only the nearest note, and the stale one above counted again once that folder had gone.
- **Fix.** Each export and import writes through to the notes above, and voids those of other users.
- **Test.** `TestAFoldersImportLandsOnlyWhatItsRecordShowsChanged`, and `TestARecordFollowsWhatBothSidesAndSubfoldersHaveDone`.
