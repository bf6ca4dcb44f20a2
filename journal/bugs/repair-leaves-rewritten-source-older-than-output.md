# A source whose edit was dropped was older than the output

- **Who found it.** A tester of the mount, a model that wrote none of the code.
- **How it showed.** After a repair or refresh, `make` kept an output that was built from content that had gone.
- **Cause.** A file whose write was dropped was always taken for an output, and left old.
- **Fix.** If the agent wrote anything after it, it comes after the agent's writes and before the rival's other changed files. See [order-of-files](../order-of-files.md).
- **Test.** [faults/mount/repair-leaves-rewritten-source-older-than-output.sh](../../faults/times/repair-leaves-rewritten-source-older-than-output.sh), and `TestAfterARepairWhatWasBuiltFromTheOldFilesIsOutOfDate`.

That test demanded that a dropped file be older than the writes after it, which is this bug. It now gives the exact order in six cases, and a dropped output is still older than the source that changed.
