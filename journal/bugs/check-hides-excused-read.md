# A check hid excused reads

- **Found by.** A tester of the whole cluster under load and faults, a model that wrote none of the code, found it at 9887434.
- **How it showed.** The receipt listed none.
- **Cause.** It came from the check's branch, which had read those files strictly.
- **Fix.** Excused paths are carried through checks and repairs.
- **Test.** [faults/branch/check-hides-excused-read.sh](../../faults/checks/check-hides-excused-read.sh), which fails at 9887434.
