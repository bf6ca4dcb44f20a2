# `git diff --output` wrote nothing

- **Found by.** A tester of git imports, exports and the shim, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It exited 0.
- **Cause.** The file went to a throwaway tree.
- **Fix.** Files that options name are made absolute.
- **Test.** [faults/git/diff-output-vanishes.sh](../../faults/git/diff-output-vanishes.sh), which fails at 9887434.
