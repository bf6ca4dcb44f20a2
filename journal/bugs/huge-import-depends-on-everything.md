# An import of over a million unchanged files lost to any commit

- **Found by.** A model that also wrote the fix found it by reading the code.
- **How it showed.** Past that many reads it depended on the whole workspace, though it had a prefix.
- **Cause.** The fix that made an import depend on the files that it found equal fell back on the root.
- **Fix.** It falls back on the directory that the remaining files are under.
- **Test.** `TestAnImportThatReadsVeryManyFilesDependsOnlyOnTheirDirectory`.
