# The log outgrows a slow replica while another is down

- **Found by.** A model that reviewed the code found it by reading, before 9887434.
- **How it showed.** In the ledger's test, the slow replica was 670 commits behind after one minute, and 2,650 after four. It was not shown on a running cluster.
- **Cause.** The log is kept until a majority has it. Runs are refused only for a majority that is slow, and a replica that is down does not count as slow.
- **Fix.** None: it is a [known issue](../../README.md#known-issues). Runs are still refused before a disk fills.
- **Test.** `TestKnownTheLogOutgrowsASlowReplicaWhileAnotherIsDown`, which is expected to fail.

Not built. Counting the lost replica would refuse runs because one is down, and the manual promises that nothing is refused for that.
