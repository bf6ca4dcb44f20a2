# `git reset --hard` failed midway

- **Found by.** A tester of git imports, exports and the shim, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It left a file deleted.
- **Cause.** A folder stood in one file's place.
- **Fix.** Whatever is in the way is cleared, as git does.
- **Test.** [faults/git/reset-deletes-midway.sh](../../faults/git/reset-deletes-midway.sh), which fails at 9887434.
