# An export was quadratic in attribute files

- **Found by.** A tester of git imports, exports and the shim, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It made 301 scratch repositories for 300.
- **Cause.** Each one closed the repository.
- **Fix.** One repository is kept, and only changed files are written to it.
- **Test.** [faults/git/export-quadratic-in-attributes.sh](../../faults/imports/export-quadratic-in-attributes.sh), which fails at 9887434.
