# The log outgrows a slow replica while another is down

- **Found by.** A model that reviewed the code found it by reading, before 9887434.
- **How it showed.** In the ledger's test, the slow replica was 670 commits behind after one minute, and 2,650 after four. It was not shown on a running cluster.
- **Cause.** The log is kept until a majority has it. Runs are refused only for a majority that is slow, and a replica that is down does not count as slow.
- **Fix.** A replica that is down takes away the spare one that a majority can do without. The slow one must be advancing.
- **Not chosen.** Counting a replica that is stuck as slow. Refusals would not help it, and two bad stores would stop the whole cluster.
- **Test.** `TestTheLogKeepsToASlowReplicaWhileAnotherIsDown`: it stays within 160 commits, and a quiet tenant is never refused.
