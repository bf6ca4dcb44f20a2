# What `git log` showed was not validated

- **Found by.** A tester who followed up others' leads, a model that wrote none of the code, found it at 9887434.
- **How it showed.** A run committed a value that had changed, and its receipt named no exception.
- **Cause.** History was no read.
- **Fix.** Naming a file reads it, and any look at history is in the receipt as `read_history`.
- **Test.** [faults/git/git-log-is-not-validated.sh](../../faults/git/git-log-is-not-validated.sh), which fails at 9887434.

At first that read used the quota, which broke a tenant with a small one. An existing test required that `git log FILE` not conflict, and now requires that it does.
