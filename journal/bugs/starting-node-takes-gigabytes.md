# A starting node took gigabytes

**Who found it.** A tester of what the code assumes of libraries and the kernel, a model that wrote none of the code.

**How it showed.** Under a container's memory limit, a node was sometimes killed before its first line of log.

**Cause.** `HugePages` allocated up to 4 GiB in order to mark it, and assumed that a new block is never touched. Go clears it if it begins in pages that were used before.

**Fix.** `HugePages` is deleted. The heap now has huge pages only if the machine gives them to every process. What they had gained is in [commit-path-speed](../commit-path-speed.md). They [came back](../a-cheaper-mark.md#huge-pages-for-every-busy-node) in small blocks.

**Test.** `faults/contracts/starting-node-takes-gigabytes.sh`.
