# `set_entry` wrote the wrong format

- **Found by.** A tester of merging and undoing, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It committed `flask===3.0.0`.
- **Cause.** The format came with the rule, which a new or replaced file did not have.
- **Fix.** It comes from the policy or the name, whether or not the change can merge.
- **Test.** [faults/rules/entry-wrong-format.sh](../../faults/merging/entry-wrong-format.sh), which fails at 9887434.
