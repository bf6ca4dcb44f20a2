# The suggested check skipped nested modules

- **Found by.** A tester of lockfiles, by their own tools, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Two changes merged into one that did not build.
- **Cause.** One command at the root served every `go.mod`.
- **Fix.** A check is offered for each path, and starts in its directory.
- **Test.** [faults/lockfiles/suggested-check-skips-module.sh](../../faults/merging/suggested-check-skips-module.sh), which fails at 9887434.
