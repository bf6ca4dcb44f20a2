# A typed rename lost writes to a mapping

- **Found by.** A tester of branches, the mount, repairs and checks, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Writes to a mapped file under the renamed directory read back, and did not commit.
- **Cause.** Only the directory's node was detached, and not the pages of the files under it.
- **Fix.** Invalidation descends to every node under a directory that has gone.
- **Test.** [faults/branch/typed-rename-loses-mapped-writes.sh](../../faults/sandbox/typed-rename-loses-mapped-writes.sh), which fails at 9887434.
