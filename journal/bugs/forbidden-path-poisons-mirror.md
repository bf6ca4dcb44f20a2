# An odd name made a mirror unpushable

- **Found by.** A tester of git imports, exports and the shim, a model that wrote none of the code, found it at 9887434.
- **How it showed.** A forge refused its history for good.
- **Cause.** Some names that git forbids were exported.
- **Fix.** Folders with the names of git's files, and all of their short names, are skipped.
- **Test.** [faults/git/forbidden-path-poisons-mirror.sh](../../faults/imports/forbidden-path-poisons-mirror.sh), which fails at 9887434.

A bad address inside `.gitmodules` is still not checked.
