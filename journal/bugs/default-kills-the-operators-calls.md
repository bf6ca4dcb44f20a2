# The tenant `default` killed the operator's calls

**Who found it.** A tester of how features cross, a model that wrote none of the code.

**How it showed.** `kill --tenant default`, with that tenant's token, ended the operator's typed calls and a restore.

**Cause.** The leader and the workers' queues chose runs by tenant.

**Fix.** They choose by owner: see [the rule of ownership](default-reverts-the-operators-commits.md). The leader counts the operator's live runs apart, so that a kill knows when it is done.

**Test.** `faults/crossings/default-kills-the-operators-calls.sh`.
