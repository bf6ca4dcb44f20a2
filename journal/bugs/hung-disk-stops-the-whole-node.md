# A hung disk stopped the whole node

**Who found it.** A tester of what the code assumes of libraries and the kernel, a model that wrote none of the code.

**How it showed.** A store whose disk hung stopped answering `/healthz` at its next burst of work, and `status` gave no reason.

**Cause.** `LazyTimers` used `syscall.AllThreadsSyscall`, which stops the world until every thread has handled a signal. A thread that waits for the disk handles none.

**Fix.** `LazyTimers` is deleted. Changing `GOMAXPROCS` also stops the world, but does not wait for threads in system calls. What the timers' slack had gained is in [runtime-tuning](../runtime-tuning.md).

**Test.** `faults/contracts/hung-disk-stops-the-whole-node.sh`.
