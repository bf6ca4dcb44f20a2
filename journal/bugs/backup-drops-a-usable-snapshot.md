# A backup left out a snapshot that could land

- **Who found it.** A tester of the limits that the manual admits, a model that wrote none of the code.
- **How it showed.** The snapshot had moved a directory to which another run added a file. A run from it could refresh and land, but `backup` called it unusable.
- **Cause.** The backup moved it as a repair would, and a repair gives up on directories.
- **Fix.** It is moved as a refresh would, and the result stays owed. A change of policy no longer leaves one out either: nothing merges then. See [Keeping work whole](../keeping-work-whole.md).
- **Test.** `faults/admitted/backup-drops-a-usable-snapshot.sh`. `TestABackupKeepsWhatARefreshWould` in `branch`.
