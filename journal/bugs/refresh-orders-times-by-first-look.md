# A refresh ordered files by the first look

- **Who found it.** A tester of the mount, a model that wrote none of the code.
- **How it showed.** An earlier commit's output was newer than a later commit's source.
- **Cause.** Each changed file was timed as a write when it was first shown.
- **Fix.** A refresh sets a millisecond aside, in which its files lie in the order of their commits. See [order-of-files](../order-of-files.md).
- **Test.** [faults/mount/refresh-orders-times-by-first-look.sh](../../faults/times/refresh-orders-times-by-first-look.sh), and `TestABranchOrdersItsFilesAsALocalFolderDoes`.
