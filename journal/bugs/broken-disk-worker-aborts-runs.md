# A worker with a broken disk aborted runs

- **Found by.** A tester of workers under stress, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It had no inodes, or was read-only.
- **Cause.** Only free bytes were measured.
- **Fix.** It also checks inodes and tries a change each second, and takes no runs if that fails.
- **Test.** [faults/workers/broken-disk-worker-aborts-runs.sh](../../faults/operations/broken-disk-worker-aborts-runs.sh), which fails at 9887434.

Asking `access` was not enough: after an error, ext4 refuses writes without saying that it is read-only.
