# No backup could be taken after an old disk

- **Who found it.** A tester of the fixes for old disks, a model that wrote none of the code.
- **How it showed.** Once an old log had grown past the stores' last entry, `backup` hung, and commits failed without the reason. Release 0.4 took the backup.
- **Cause.** [Stamps](../confirmed-answers.md) stop such a shard at its index. Reads of receipts waited for the leader's index, and a shard that had not caught up answered none.
- **Fix.** When every running replica of a shard refuses the log, the leader gives readers their index, and they answer. Our first try failed, since a store marked only the first shard that refused. Fences get that index too, so in this state a second change of one setting may be turned away.
- **Test.** [faults/ledger/no-backup-after-an-old-disk.sh](../../faults/backups/no-backup-after-an-old-disk.sh), and `TestReadsWaitForNoEntryThatEveryReplicaRefuses`.
