# Kept changes were unreadable at once under `retain`

- **Found by.** A tester of the stores, a model that wrote none of the code, found it at 9887434.
- **How it showed.** `diff` and `apply` failed seconds after the run had ended.
- **Cause.** They are read against their fork, which was held only while the run lived.
- **Fix.** The marks list the forks of kept changes, and the horizon waits for them.
- **Test.** [faults/store/kept-changes-under-retain.sh](../../faults/storage/kept-changes-under-retain.sh), which fails at 9887434.
