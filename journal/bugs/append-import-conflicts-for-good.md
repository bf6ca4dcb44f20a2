# Imports of an appended file conflicted for good

- **Found by.** A tester of git imports, exports and the shim, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It began after the first merged one.
- **Cause.** The workspace no longer began with the base.
- **Fix.** If it has the base's lines in order, the revision's tail is appended.
- **Test.** [faults/git/append-import-conflicts-for-good.sh](../../faults/imports/append-import-conflicts-for-good.sh), which fails at 9887434.
