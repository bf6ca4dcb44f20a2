# A check saw a wrong mailbox

- **Found by.** A tester of branches, the mount, repairs and checks, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It took a message that the agent had taken, and another was never delivered.
- **Cause.** A mailbox's receive must come first among its changes, and copying them to the check's branch kept the order made.
- **Fix.** Adding a change puts a receive first, for every caller.
- **Test.** [faults/branch/check-misreads-mailbox.sh](../../faults/checks/check-misreads-mailbox.sh), which fails at 9887434.
