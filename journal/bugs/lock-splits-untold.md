# A lock stayed on an old file, and nobody was told

**Who found it.** The author of [the rules](../held-files.md), a model, noted the restart. Another model found the hidden holder.

**How it showed.** After `submit_or_restart`, or a commit that said `restarted`, a second program could take a lock that the first still held.
On a worker that is not root, any move did that to a process that is not dumpable.

**Cause.** Only a refresh and a repair looked for locks. And the scan listed `/proc/PID/fd`, which only root may do for such a process.

**Fix.** Whatever takes a locked file from its path counts that as a use of the old file, unless its own report tells of the lock. So an agent that asked for a restart is run again.
The scan reads `fdinfo` alone, which needs only the right to trace, and knows the workspace by its mount's id.

**Test.** `faults/refresh/lock-splits-untold.sh`.
