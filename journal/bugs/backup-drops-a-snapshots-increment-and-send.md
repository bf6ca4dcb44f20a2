# A backup dropped a snapshot's increment and message

- **Who found it.** A tester of the operator's tools, a model that wrote none of the code.
- **How it showed.** After a restore, a run that refreshed landed without either.
- **Cause.** The backup moved the snapshot as a repair would, which drops every change to a stale name.
- **Fix.** They stay for a refresh, and are dropped only if a repair begins. See [Keeping work whole](../keeping-work-whole.md).
- **Test.** `faults/operator/backup-drops-a-snapshots-increment-and-send.sh`, and `TestABackupKeepsWhatARefreshWould` in `branch`.
