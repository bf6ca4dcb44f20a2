# After a restore, a mirror brought back runs whose ids then landed again

- **Found by.** A tester of the archive, who wrote it in the manual and left no test.
- **How it showed.** A mirror had pushed runs that the archive lacked. After `restore --from` it imported their commits like a person's. The cluster had no receipts for them, so sending their ids again added each line twice. An `import` of a branch that began there did the same.
- **Cause.** An export that the cluster cannot verify counted as anybody's commit.
- **Fix.** No import takes an export of a version after the restored one, unless it has `--accept-lost-runs`. It names the commits and their runs, and a mirror is blocked with `lost_runs`. [The other options](../a-mirror-has-no-state.md#runs-that-a-restore-has-lost).
- **Test.** `faults/backups/mirror-repeats-lost-runs.sh`.
