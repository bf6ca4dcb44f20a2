# One long mailbox name stopped all backups

- **Found by.** A tester of backups, upgrades and membership, a model that wrote none of the code, found it at 9887434.
- **How it showed.** Each failed with an error about a key's length.
- **Cause.** The length was checked with the prefix `tenant:`.
- **Fix.** It is checked without.
- **Test.** [faults/operator/backup-long-mailbox.sh](../../faults/backups/backup-long-mailbox.sh), which fails at 9887434.
