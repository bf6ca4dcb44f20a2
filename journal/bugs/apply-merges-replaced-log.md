# `apply` glued appends to a replaced log

- **Found by.** A tester of merging and undoing, a model that wrote none of the code, found it at 9887434.
- **How it showed.** A compressed log landed with a line of text after it.
- **Cause.** The path that lets a revert take an append out served every change.
- **Fix.** Only a revert takes it, and only if one side is a prefix of the other.
- **Test.** [faults/rules/apply-merges-replaced-log.sh](../../faults/merging/apply-merges-replaced-log.sh), which fails at 9887434.
