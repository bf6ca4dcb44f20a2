# One run's entries swapped places

- **Found by.** A tester of lockfiles, by their own tools, a model that wrote none of the code, found it at 9887434.
- **How it showed.** A variable moved ahead of the one that it uses.
- **Cause.** Each insertion was sorted by its own key.
- **Fix.** No insertion sorts before an earlier one of the same hunk.
- **Test.** [faults/lockfiles/own-entries-swap.sh](../../faults/merging/own-entries-swap.sh), which fails at 9887434.
