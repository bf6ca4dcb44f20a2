# The dashboard advised unsafe rules for dependency files

- **Found by.** A tester of the dashboard, a model that wrote none of the code, found it in a browser at 9887434.
- **How it showed.** It offered `lines` for `go.mod` and `append` for `requirements.txt`, and never a check.
- **Cause.** It tried every rule on every file, and none with a check.
- **Fix.** A file of a known format gets only its own rule, or the advice to give that a check.
- **Test.** `TestAdviceForDependencyFilesIsACheckAndNeverAnotherRule`, which fails without the fix.
