# An equal release was dropped

- **Found by.** A tester of merging and undoing, a model that wrote none of the code, found it at 9887434.
- **How it showed.** The receipt said merged.
- **Cause.** A new release counted as a fact, which is made once.
- **Fix.** Two equal sections conflict.
- **Test.** [faults/rules/changelog-equal-release-dropped.sh](../../faults/merging/changelog-equal-release-dropped.sh), which fails at 9887434.
