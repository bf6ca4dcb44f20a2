# `apply` overwrote a context key

- **Found by.** A tester who followed up others' leads, a model that wrote none of the code, found it at 9887434.
- **How it showed.** A key that changed after the dry run was replaced in silence.
- **Cause.** Values were redone with no look at the fork.
- **Fix.** A key must be as the fork had it, by the same test that `revert` makes.
- **Test.** [faults/apply/apply-overwrites-context.sh](../../faults/apply/apply-overwrites-context.sh), which fails at 9887434.
