# A search missed a match that a merge brought

- **Who found it.** A tester of merging, a model that wrote none of the code.
- **How it showed.** A run renamed a function, made sure with `rg -q` that no use was left, and committed beside a rival's new use in the same file.
- **Cause.** The merged file was tried only if the committed file's hit had changed, and only to forgive that. An edited ignore file was never merged.
- **Fix.** Each edited file that a rival has edited too is merged and tried, and so are edited ignore files. If the run has itself changed that hit since its last search, the two conflict, since the bytes that it searched are gone. Each follow costs one more lookup, if the search reached a file that the run edited under a rule.
- **Test.** `TestASearchOfAnEditedFileMeetsAMergeThatChangesItsAnswer`.
