# A paged `cat` lost its transfer

- **Who found it.** A tester of the fixes to gateways and upgrades, a model that wrote none of the code.
- **How it showed.** A large file was open in a pager during a burst of small reads. When it read on, others had used up the tenant's transfers, and it failed with `gateway_transfers`.
- **Cause.** An export kept the 64 KiB of its first read until it ended. Since [an earlier fix](stalled-readers-stop-large-reads.md), that got it broken off whenever small reads had to wait.
- **Fix.** It gives those back once it is a transfer. By reading, a stalled `diff` of kept changes can still be refused as it resumes. It does hold the memory for which it is broken off.
- **Test.** `faults/load/paged-cat-loses-its-transfer.sh`.
