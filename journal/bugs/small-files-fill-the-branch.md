# Small files filled a branch

- **Found by.** A tester of branches, the mount, repairs and checks, a model that wrote none of the code, found it at 9887434.
- **How it showed.** `ENOSPC` came after 74 MB.
- **Cause.** Each took a block of 64 KiB.
- **Fix.** Blocks are 4 KiB.
- **Test.** [faults/branch/small-files-fill-the-branch.sh](../../faults/agents/small-files-fill-the-branch.sh), which fails at 9887434.
