# An import took what a submodule ignores

- **Found by.** A tester of git imports, exports and the shim, a model that wrote none of the code, found it at 9887434.
- **How it showed.** An `.env` was published.
- **Cause.** Only the outer repository was asked.
- **Fix.** Each nested one is asked too.
- **Test.** [faults/git/subfolder-takes-submodule-ignored.sh](../../faults/imports/subfolder-takes-submodule-ignored.sh), which fails at 9887434.
