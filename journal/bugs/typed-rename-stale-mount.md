# The mount missed files after a typed rename

- **Found by.** A tester of branches, the mount, repairs and checks, a model that wrote none of the code, found it at 9887434.
- **How it showed.** The socket read them.
- **Cause.** Nobody told the mount of the empty directories that the rename removed.
- **Fix.** Each is noticed.
- **Test.** [faults/branch/typed-rename-stale-mount.sh](../../faults/sandbox/typed-rename-stale-mount.sh), which fails at 9887434.
