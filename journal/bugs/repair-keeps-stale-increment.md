# A repair counted twice

- **Found by.** A tester of branches, the mount, repairs and checks, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Two runs took tickets 0 and 2.
- **Cause.** Increments and sends were kept even when their counter or mailbox was stale.
- **Fix.** They are dropped like any other write to something stale.
- **Test.** [faults/branch/repair-keeps-stale-increment.sh](../../faults/refresh/repair-keeps-stale-increment.sh), which fails at 9887434.
