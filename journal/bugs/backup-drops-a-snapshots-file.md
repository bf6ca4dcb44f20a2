# A backup dropped a snapshot's binary file

- **Who found it.** A tester of the operator's tools, a model that wrote none of the code.
- **How it showed.** After a restore, the snapshot's version of a file that a rival had also changed was nowhere.
- **Cause.** The backup dropped the write, and kept only a diff of text.
- **Fix.** The snapshot has the dropped write's bytes. A run from it sees them until it refreshes or repairs, as it would have before the backup. See [Keeping work whole](../keeping-work-whole.md).
- **Test.** `faults/operator/backup-drops-a-snapshots-file.sh`. `TestABackupKeepsWhatARefreshWould` in `branch`.
