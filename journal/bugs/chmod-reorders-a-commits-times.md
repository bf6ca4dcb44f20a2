# A chmod reordered a commit's files

- **Who found it.** A tester of the mount, a model that wrote none of the code.
- **How it showed.** A stale output that was made executable last was stored as newer than its source.
- **Cause.** Every change counted as a write in the commit's order.
- **Fix.** Only new content or a touch gives a file another place. See [order-of-files](../order-of-files.md).
- **Test.** [faults/mount/chmod-reorders-a-commits-times.sh](../../faults/times/chmod-reorders-a-commits-times.sh), and `TestABranchOrdersItsFilesAsALocalFolderDoes`.
