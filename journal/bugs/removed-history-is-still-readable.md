# Removed history could be fetched

- **Who found it.** A tester of tenants, a model that wrote none of the code.
- **How it showed.** A later tenant read a deleted password with `context get --at`.
- **Cause.** Tenants could ask for the history's keys at any version.
- **Fix.** Only the operator can. See [the design](../guarding-the-imported-history.md).
- **Test.** [faults/tenants/removed-history-is-still-readable.sh](../../faults/git/removed-history-is-still-readable.sh).
