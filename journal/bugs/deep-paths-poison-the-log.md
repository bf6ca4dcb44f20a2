# Seventy empty files stopped the cluster

- **Found by.** A tester of tenants' guards and bad input, a model that wrote none of the code, found it at 9887434.
- **How it showed.** An import within all limits logged 290 MB of directories.
- **Cause.** The leader added a record with a full path for each new directory, after it had checked the sizes.
- **Fix.** Directories' paths are counted as they are derived, against a limit, at the leader and in an import's gateway.
- **Test.** [faults/tenants/deep-paths-poison-the-log.sh](../../faults/tenants/deep-paths-poison-the-log.sh), which fails at 9887434.
