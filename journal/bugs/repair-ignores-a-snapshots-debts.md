# `--repair` was not run for a snapshot that was taken in the middle of a repair

- **Found by.** The test of [snapshots in backups](../backing-up-work.md), which are all in that state if they are stale.
- **How it showed.** `run --from SNAPSHOT --repair CMD` ended `aborted`, and advised using `--repair`.
- **Cause.** The command ran only after the leader had turned a commit back. These reads were owed already, so no commit was sent.
- **Fix.** When the agent exits with inherited reads still owed, the command is given those.
- **Test.** `TestSnapshotsOutliveARestore` in `e2e`.
