# A check saw files' times in another order

*The fix is superseded by [file-times](../file-times.md).*

- **Found by.** A tester of branches, the mount, repairs and checks, a model that wrote none of the code, found it at 9887434.
- **How it showed.** `make -q` passed on a stale output.
- **Cause.** Copying changes to the check's branch stamped them anew.
- **Fix.** Their times are kept through checks and renames, and `apply` writes in their order.
- **Test.** [faults/branch/check-reorders-times.sh](../../faults/times/check-reorders-times.sh), which fails at 9887434.
