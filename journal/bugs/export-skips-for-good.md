# An export skipped files for good

- **Found by.** A tester of git imports, exports and the shim, a model that wrote none of the code, found it at 9887434.
- **How it showed.** After a token's prefixes were widened, the new files never arrived.
- **Cause.** A tip that this repository had written was trusted, whoever wrote it.
- **Fix.** Tips are recorded with their view, and a branch with other files is refused.
- **Test.** [faults/git/export-skips-for-good.sh](../../faults/imports/export-skips-for-good.sh), which fails at 9887434.
