# An append of about 1 MiB aborted

- **Found by.** A tester who followed up others' leads, a model that wrote none of the code, found it at 9887434.
- **How it showed.** A larger one landed.
- **Cause.** The worker and the leader counted its size differently.
- **Fix.** The worker uses the leader's test, and replaces the file if that fails.
- **Test.** [faults/rules/append-one-mebibyte.sh](../../faults/merging/append-one-mebibyte.sh), which fails at 9887434.
