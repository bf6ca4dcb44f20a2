# The first export overwrote an ignored file

- **Found by.** A tester of git imports, exports and the shim, a model that wrote none of the code, found it at 9887434.
- **How it showed.** A user's `.env` was replaced.
- **Cause.** On a branch with no commit, `git merge` does not protect ignored files.
- **Fix.** The export looks for anything in the way first.
- **Test.** [faults/git/first-export-overwrites-ignored.sh](../../faults/imports/first-export-overwrites-ignored.sh), which fails at 9887434.
